import collections, json, os, re, resource, shutil, subprocess as sp, sys, time
from pathlib import Path
C=Path(__file__).resolve().parent.parent; D=Path(os.environ.get('XD','/dev/shm/x')); D.mkdir(exist_ok=True); B=os.environ.get('BIN',str(C/'target/release/offshoot'))
SH=os.environ.get('SHARED',str(C/'../shared'))
sys.path.insert(0,str(C/'bench')); from harness import inputs
os.chdir(D)
sh=lambda c,t=100:sp.run(c,shell=True,text=True,capture_output=True,timeout=t,executable='bash').stdout.strip()
if not Path('t0').exists(): Path('t0').write_text(str(time.time()))
late=lambda:time.time()-float(Path('t0').read_text())>float(os.environ.get('LIMIT',500))
T='treatment main(source: String, out: String) {\n"{read(source) | %s | count()}\\n" | bytes() | write(out)\n}\n'
Path('rc.flow').write_text(T%'xor(1) on engine() | xor(2) on engine() | xor(4) on engine() | xor(8) on engine()')
Path('cc.flow').write_text(T%'exec(["cat"]) on engine()')
P={'relay':(C/'programs/relay.flow','src'),'cat':(C/'bench/programs/through_cat.flow','src'),'tree':(C/'programs/tree.flow','tree'),'rc':('rc.flow','src2'),'cc':('cc.flow','src2'),'files':(C/'bench/programs/files_back.flow','files')}
BASE={'X_FUSE':'3' if 'avx512f' in open('/proc/cpuinfo').read() else '0','X_PAD':'48','X_MITHP':'0','X_LINGER':'1'}
env=lambda v:os.environ|BASE|{'X_'+k:x for k,x in (w.split('=') for w in v.split())}
def run(s,v='',pre=[]):
    shutil.rmtree('run',ignore_errors=True); os.mkdir('run'); p,src=P[s]; t=time.time()
    k=sp.Popen([*pre,B,'run',p,f'source={D/src}',f'out={D}/run/out','--state','run/state','--events','run/ev'],env=env(v),stderr=sp.DEVNULL,stdout=sp.DEVNULL)
    _,st,u=os.wait4(k.pid,0); return f"{time.time()-t:.2f}/{u.ru_utime+u.ru_stime:.1f}"+('!' if st else '')
def matrix(s,vs,n=3):
    r={v:[] for v in vs}
    for _ in range(n):
        for v in vs:
            if not late(): r[v].append(run(s,v))
    for v in vs: print(s,v,*r[v])
PERF='perf record -q -F 1000 -g -o p.data'.split()
def events(f='run/ev'):
    es=[json.loads(l) for l in open(f)]; t=es[0]['time']; o={}
    for e in es: o.setdefault(e['event'],[]).append(round(e['time']-t,2))
    print(*(f"{k[:3]}_{k.split('_')[1][:3]} {o[k][0]}-{o[k][-1]}" for k in 'engine_started command_started command_finished output_progress output_acknowledged run_finished'.split() if k in o))
def prof(step,rows=8,bypid=True,top=10,skip=(),window=None):
    R=collections.defaultdict(collections.Counter); W=collections.defaultdict(collections.Counter); A=collections.Counter(); S=[]
    for b in sh('perf script -i p.data -F comm,pid,time,ip,sym').split('\n\n'):
        L=b.strip().split('\n'); m=re.match(r'(.*?)\s+(\d+)\s+([\d.]+):',L[0])
        if not m or len(L)<2 or m[1] in skip: continue
        w=re.search(r'(asm_exc_page_fault)|(?:_sys_(?!call)|ksys_|do_(?=writev))(\w+)',b); f=L[1].split(None,1)[-1]
        w=('PF' if w[1] else w[2][:8]) if w else next((n for n in('memmove','gcm','crc','blake3','Xor','sha256','mi_') if n in f),'u')
        S.append((float(m[3]),(m[2][-2:] if bypid else '')+m[1][:6],w))
    if window: end=max(s[0] for s in S if 'link-b' in s[1])+.1; S=[s for s in S if end-window<=s[0]<=end]
    for t,k,w in S: R[k][int((t-S[0][0])/step)]+=1; W[k][w]+=1; A[w]+=1
    n=int((S[-1][0]-S[0][0])/step)+1
    for k in sorted(R,key=lambda k:-R[k].total())[:rows]:
        print(k,R[k].total(),''.join('.123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ'[min(35,round(R[k][i]/step/200))] for i in range(n)),*(f'{a}:{c}' for a,c in W[k].most_common(4)))
    print('all',A.total(),*(f'{a}:{c}' for a,c in A.most_common(top)))
def e0():
    print(sh("lscpu | grep -o -E 'avx512f|vaes|^Model:.*|^CPU family.*'|tr -s ' \\n' ' '; ls /proc/fs/jbd2; grep ' / ' /proc/mounts|cut -c1-50"))
    inputs.tree_folder(D/'tree',4<<30); sh('cat tree/*.bin>src; head -c 2G src>src2')
    print('sink',*(sh(f'{C}/sink {w} {D}/s') for w in ['pwrite 1','pwrite 1','map 2','map 4']),sep='|')
    print(run('relay'),run('relay'),run('relay','',PERF)); events(); prof(.25,11)
def e1():
    print(run('cat'),run('cat'),run('cat','',PERF)); events(); prof(.25,9); matrix('cc',['','WIN=16','FUSE=0','PIPES=1','NOTHREAD=1'],2)
def e2():
    print(run('tree'),run('tree','',PERF)); events(); prof(.25,5,False,14)
    prof(.25,6,True,0)
def e3(): matrix('rc',['','FUSE=0','FUSE=1','PIPES=1','WIN=16','LOWAT=256','ACK=4096','YIELD=99999'])
def e4(): matrix('tree',['','PAD=16 MITHP=1','FUSE=0','ONCE=3','PIPES=1','WIN=16'],2)
def e5():
    def fresh(n): P['files']=(P['files'][0],f'files{n}'); inputs.small_files(D/f'files{n}',30000,4000); sh('sync')
    for n,v in enumerate(['','SYNC=0','SYNC=1']):
        fresh(n); print(v,run('files',v),end=' '); events(); print(run('files',v),run('files',v))
    print(run('files','',PERF)); events(); prof(.05,7,top=0)
    fresh(9); print(run('files','',PERF)); prof(.2,2,top=0)
def e6():
    from dataclasses import replace
    sh(f"sed -i 's/8000 \\* MB, mbit=25/3000 * MB, mbit=25/' {C}/bench/groups/links.py")
    for v in ['TRIED=1','','WIN=16','WIN=24 LOWAT=512']:
        if late(): break
        o=sp.run(f'python3 {C}/bench capped-pair capped-stream --runs 2 --binary {B}',shell=True,env=env(v),text=True,capture_output=True).stdout
        print(v,*re.findall(r'(\S+) \| (?:s|cores in use) \| ([\d.]+) \| ([\d.]+)',o))
def peers(shapes,v='',pre='',runs=3,systems=''):
    sh(f'bash {C}/x/rig.sh {SH} {D}/rig')
    e=env(v)|dict(SYSTEMS=systems,RUNS=str(runs),KEEP=f'{D}/ev-',LINKS=f'{D}/rig',DISK=str(D),OFFSHOOT=B,PATH=f"{C}/servers/bin:{os.environ['PATH']}")
    o=sp.run(f"{pre} {os.environ.get('PY',f'{C}/venv/bin/python')} rig/peers.py {shapes}",shell=True,env=e,text=True,capture_output=True,timeout=150)
    print(v,*(' '.join(m) for m in re.findall(r'(?m)^(\w+) +(\w{3})\w* .*?(\(.*?\)).*floor +([\d.]+)',o.stdout)),o.stderr[-100:] if o.returncode else '',sep='|')
def traced(s,win,rows):
    peers(s,'',' '.join(PERF),2); events(f'ev-{s}'); prof(.1,rows,skip=('python','python3','rm','ip','tc','cksum_')+(('dd',) if s!='fanout' else ()),window=win)
def e7(): traced('chain',1.8,12)
def e8(): traced('scatter',1.8,12)
def e9(): traced('fanout',1.3,12)
def e10():
    for v in ['','LINGER=0','ONCE=3 WIN=16 LOWAT=512']:
        if not late(): peers('chain scatter fanout',v)
def e11():
    peers('objects','',' '.join(PERF),2); events('ev-objects'); prof(.1,12,skip=('python','python3','rm','weed'),window=1.2)
if __name__=='__main__':
    n=int(sys.argv[1]) if sys.argv[1:] else len(list(D.glob('done*'))); Path(f'done{n}').touch(); t=time.time()
    order=[0,1,2,3,5,6,7,8,9,10,11,4]
    if not late(): globals()[f'e{n if sys.argv[1:] else order[n]}']()
    print(f'took {time.time()-t:.0f}')
