# Every value, for the chart's tests.
provider: corvid
nodes:
  corvid-1: {zone: us-east-1a, zoneID: use1-az4}
  corvid-2: {zone: us-east-1b, zoneID: use1-az6}
  corvid-3: {zone: us-east-1c}
image: registry.example/airpact:1
imagePullSecrets: [{name: registry}]
env: [{name: OTEL_TRACES_SAMPLER_ARG, value: "0.01"}]
envFrom: [{secretRef: {name: corvid-s3}}]
volumes: [{name: tiles, configMap: {name: tiles}}]
volumeMounts: [{name: tiles, mountPath: /tiles, readOnly: true}]
tlsSecret: corvid-tls
storage: {className: fast}
nodeSelector: {disk: ssd}
tolerations: [{key: airpact, operator: Exists}]
service: {type: LoadBalancer, annotations: {external-dns.alpha.kubernetes.io/hostname: dss.corvid.example}}
nodeService: {annotations: {external-dns.alpha.kubernetes.io/hostname: NODE.corvid.example}}
monitor: {enabled: true, labels: {release: prometheus}}
