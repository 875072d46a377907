# The provider's id.
provider: ""
# Each node that the charter lists for it, with the topology.kubernetes.io/zone in which it runs.
# No zone may have half of them, since its loss would stop the provider.
#
#   corvid-1: {zone: us-east-1a, zoneID: use1-az4}
#
# The pool spreads its seats by zoneID, which must mean the same to every provider. It is the zone by default.
# A cluster with no zones leaves both out, and then only keeps the nodes on separate machines.
nodes: {}
# The API's port at every node, as given to 'airpact init provider'. Peers use the next.
port: 7400

# An image built from deploy/Dockerfile, with its tag.
image: ""
imagePullSecrets: []

# More variables for the node, such as OTEL_EXPORTER_OTLP_ENDPOINT, or a Secret with the credential for backups.
env: []
envFrom: []
# More volumes, for the elevation tiles or the street map that node.json names.
volumes: []
volumeMounts: []
# A Secret of type kubernetes.io/tls for the API, in place of the generated certificates. A renewal needs no restart.
tlsSecret: ""

storage:
  className: ""
  data: 50Gi
  # The newest charter, and what else must outlast a data volume that is emptied or put back.
  state: 1Gi

resources:
  requests: {cpu: "2", memory: 4Gi}
nodeSelector: {}
tolerations: []

# One address for the nodes that are ready.
service:
  type: ClusterIP
  annotations: {}
# An address for each node, ready or not. The host in the charter must lead to it.
nodeService:
  type: LoadBalancer
  # NODE in a value stands for the node's name.
  annotations: {}

# A PodMonitor and the alerts. It is off because it needs the Prometheus operator's resource types.
# Turn it on wherever those are installed. See journal/helm-chart.md.
monitor:
  enabled: false
  labels: {}
  # A scrape goes to a pod's address, which no certificate names. It sends no credential, and gets nothing private.
  tlsConfig: {insecureSkipVerify: true}
