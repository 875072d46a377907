# Every option, for the check of the chart's schema.
provider: corvid
image: registry.example/airpact:1
imagePullSecrets: [{name: registry}]
settings: {public_url: "https://dss.corvid.example", idle_timeout_s: 620}
env: [{name: OTEL_TRACES_SAMPLER_ARG, value: "0.01"}]
tlsSecret: corvid-tls
backup: {store: "https://s3.example.com/backups", region: eu-west-1, recipients: [age1pq1example], credentialsSecret: corvid-s3}
storage: {className: fast}
nodeSelector: {disk: ssd}
tolerations: [{key: airpact, operator: Exists}]
service: {type: LoadBalancer, annotations: {external-dns.alpha.kubernetes.io/hostname: dss.corvid.example}}
nodeService: {annotations: {external-dns.alpha.kubernetes.io/hostname: NODE.corvid.example}}
monitor: {enabled: true, labels: {release: prometheus}}
