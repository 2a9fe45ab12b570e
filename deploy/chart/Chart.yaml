apiVersion: v2
name: calltree
description: One calltree validator, or one gateway, connector or mirror
version: 0.7.0
appVersion: 0.7.0
kubeVersion: ">=1.30.0-0"
