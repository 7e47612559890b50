# Weir's image, from the .deb. See docs/containers.md.
#   scripts/package && docker build -f packaging/container/Dockerfile -t weir:0.6.0 dist
FROM debian:12-slim

COPY weir_*.deb /tmp/
# A fixed number, so that Kubernetes can tell that the user is not root.
RUN useradd --system --uid 999 --user-group --home-dir /var/lib/weir weir \
    && apt-get update \
    && apt-get install -y --no-install-recommends /tmp/weir_*.deb \
    && rm -r /tmp/weir_*.deb /var/lib/apt/lists/* \
    && install -d -o weir -g weir /var/lib/weir

USER 999
# weir stops cleanly on SIGTERM, also as process 1.
ENTRYPOINT ["weir"]
