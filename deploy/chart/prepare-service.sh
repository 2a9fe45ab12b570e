# Unpacks the network folder. What the service has since learnt about the ledgers stays. The folder of the keys is in memory, so
# each new pod gets those from the Secret.
set -eu
tar -xmf /calltree/first/network.tar -C /calltree/network --no-same-owner --skip-old-files
