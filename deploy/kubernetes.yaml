# The orchestrator, which starts engines as pods in its own namespace. Name your image in the two places below, then:
#   kubectl apply -f deploy/kubernetes.yaml
#   kubectl -n offshoot create secret generic offshoot-token --from-file=token --from-file=key
apiVersion: v1
kind: Namespace
metadata:
  name: offshoot
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: orchestrator
  namespace: offshoot
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: orchestrator
  namespace: offshoot
rules:
  - apiGroups: [""]
    resources: [pods]
    verbs: [create, delete, list, watch]
  - apiGroups: [""]
    resources: [secrets]
    verbs: [create]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: orchestrator
  namespace: offshoot
roleRef:
  apiGroup: rbac.authorization.k8s.io
  kind: Role
  name: orchestrator
subjects:
  - kind: ServiceAccount
    name: orchestrator
    namespace: offshoot
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: orchestrator
  namespace: offshoot
spec:
  # Two at once would each reap the other's engines. Runs carry on while there is none.
  replicas: 1
  strategy:
    type: Recreate
  selector:
    matchLabels:
      app.kubernetes.io/name: offshoot-orchestrator
  template:
    metadata:
      labels:
        app.kubernetes.io/name: offshoot-orchestrator
    spec:
      serviceAccountName: orchestrator
      containers:
        - name: orchestrator
          image: offshoot:0.6.0
          args:
            - orchestrator
            - --backend=kubernetes
            - --image=offshoot:{version}
            # IPv6 and IPv4. Nodes whose kernel has no IPv6 at all need 0.0.0.0.
            - "--listen=[::]:7400"
            - --token-file=/etc/offshoot/token
            - --key-file=/etc/offshoot/key
            # Set this to what the cluster can hold, so that runs share it fairly.
            - --capacity=500
          ports:
            - containerPort: 7400
          readinessProbe:
            tcpSocket:
              port: 7400
            periodSeconds: 1
          resources:
            requests:
              cpu: 250m
              memory: 256Mi
          securityContext:
            allowPrivilegeEscalation: false
            capabilities:
              drop: [ALL]
            readOnlyRootFilesystem: true
            runAsNonRoot: true
            seccompProfile:
              type: RuntimeDefault
          volumeMounts:
            - name: token
              mountPath: /etc/offshoot
              readOnly: true
      volumes:
        - name: token
          secret:
            secretName: offshoot-token
---
apiVersion: v1
kind: Service
metadata:
  name: orchestrator
  namespace: offshoot
spec:
  selector:
    app.kubernetes.io/name: offshoot-orchestrator
  ports:
    - port: 7400
