# A release runs one validator, or one service. docs/kubernetes.md has the steps.
role: "" # validator, gateway, connector or mirror
image: "" # one that you have built from deploy/Containerfile

# The probes and metrics are open to whoever can reach this port. Only these peers of a NetworkPolicy may, besides the node.
adminPort: 7002
monitors: []

storageClass: "" # Its disks must honour fsync.
serviceType: ClusterIP
serviceAnnotations: {}
# A validator gets no limit on CPU, since its whole ledger may wait while it is throttled.
resources:
  requests: {cpu: "1", memory: 2Gi}
  limits: {memory: 2Gi}
nodeSelector: {}
tolerations: []

# A Secret whose entries become files in /calltree/secrets, such as a backup's credentials or a gateway's tls.crt and tls.key.
secret: ""
# A Secret whose entries become variables, such as PGPASSWORD.
envSecret: ""

validator:
  # These five are used once, when the keys are made.
  name: ""
  ledger: ""
  site: ""
  peerAddress: "" # host:port, at which other validators reach the Service
  apiAddress: "" # host:port, at which clients do
  dataSize: 200Gi
  # Further fields of validator.toml. They are applied at each start.
  settings: {}

service:
  # A Secret whose entry network.tar has the member's network folder.
  network: ""
  # The command's other arguments, such as [--as, inst01].
  args: []
  # Only a gateway has these two. A second connector or mirror would do no more work.
  replicas: 2
  port: 7411
