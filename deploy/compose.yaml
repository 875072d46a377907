# A trial pool: five providers of one node each, with all their keys in one volume. See docs/guides/deploying.md.
name: airpact

x-airpact: &airpact
  build: {context: .., dockerfile: deploy/Dockerfile}
  read_only: true
  volumes: ["pool:/node"]

x-node: &node
  <<: *airpact
  restart: unless-stopped
  stop_grace_period: 15s

services:
  # 'docker compose run --rm airpact' lays the pool out, once. With arguments, it is the command line.
  airpact:
    <<: *airpact
    profiles: [tools]
    working_dir: /node
    command: [init, test-pool, --port=7400, --nodes=1, skyledger, corvid, halden, tessel, meridian]
  skyledger:
    <<: *node
    command: [node, --dir=/node/.airpact/skyledger/skyledger-1]
    ports: ["127.0.0.1:7400:7400"]
  corvid:
    <<: *node
    command: [node, --dir=/node/.airpact/corvid/corvid-1]
  halden:
    <<: *node
    command: [node, --dir=/node/.airpact/halden/halden-1]
  tessel:
    <<: *node
    command: [node, --dir=/node/.airpact/tessel/tessel-1]
  meridian:
    <<: *node
    command: [node, --dir=/node/.airpact/meridian/meridian-1]

volumes:
  pool:
