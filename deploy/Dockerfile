# The image for the orchestrator, and the default one for engines. From the repository's root:
#   docker build -f deploy/Dockerfile -t offshoot:0.6.0 .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
# It is static, so that it can be copied into the image that an engine's `on` names.
RUN RUSTFLAGS="-C target-feature=+crt-static" cargo build --release --locked -p offshoot --target host-tuple

FROM debian:bookworm-slim
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates git git-lfs \
    && rm -rf /var/lib/apt/lists/*
COPY --from=build /source/target/*-linux-gnu/release/offshoot /usr/local/bin/offshoot
USER 65532:65532
ENTRYPOINT ["offshoot"]
