# From the repository's root: docker build -f deploy/Dockerfile --build-arg COMMIT=$(git rev-parse HEAD) -t zuvaro .
# See docs/containers.md. The image has glibc, because a PKCS #11 library needs it.
FROM golang:1.26-bookworm AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG COMMIT
RUN go build -trimpath -buildvcs=false -ldflags "-X github.com/zuvaro-exchange-union/zuvaro/internal/base/buildinfo.linkedCommit=$COMMIT" -o /zuvaro ./cmd/zuvaro

FROM debian:bookworm-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /zuvaro /usr/local/bin/
USER 10001:10001
ENTRYPOINT ["zuvaro"]
