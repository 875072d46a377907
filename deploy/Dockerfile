# From the root of a clone: docker build -f deploy/Dockerfile -t airpact .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /airpact ./cmd/airpact && mkdir /empty

FROM scratch
# For the standard API's notifications, which go to hosts with public certificates.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /airpact /airpact
# A new volume takes the owner of the folder that it covers.
COPY --from=build --chown=65532:65532 /empty /node
USER 65532:65532
# Mount the node's folder at /node. See docs/guides/deploying.md.
ENTRYPOINT ["/airpact"]
CMD ["node", "--dir", "/node"]
