# The provider's id. Its nodes, their pods, Secrets and Services are named ID-1, ID-2 and so on.
provider: ""
# How many nodes the charter lists for it. Raise this after add-node, and lower it after retire-node.
nodes: 3
# The API's port at every node, as given to 'airpact init provider'. Peers use the next.
port: 7400

# An image built from deploy/Dockerfile, with its tag.
image: ""
imagePullSecrets: []

# Fields that replace those of every node.json, such as public_url, idle_timeout_s and retention_days.
settings: {}
# More variables for the node, such as OTEL_EXPORTER_OTLP_ENDPOINT.
env: []
# A Secret of type kubernetes.io/tls for the API, in place of the generated certificates. A renewal needs no restart.
tlsSecret: ""

# Without a store, nothing is shipped, and a lost site loses all since your last backup by hand. See docs/runbooks/backups.md.
backup:
  store: ""
  region: ""
  recipients: []
  # A Secret with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
  credentialsSecret: ""

storage:
  className: ""
  data: 50Gi
  # The newest charter, and what else must outlast a data volume that is emptied or put back.
  state: 1Gi

resources:
  requests: {cpu: "2", memory: 4Gi}
# No two nodes share a value of this label. Where there are enough zones, use topology.kubernetes.io/zone.
spreadBy: kubernetes.io/hostname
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
monitor:
  enabled: false
  labels: {}
  # A scrape goes to a pod's address, which no certificate names. It sends no credential, and gets nothing private.
  tlsConfig: {insecureSkipVerify: true}
