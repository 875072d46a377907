apiVersion: v2
name: airpact
description: One provider's nodes in an Airpact pool. See docs/guides/kubernetes.md.
version: 0.6.0
# For a pause before a stop, in an image with no shell.
kubeVersion: ">=1.30.0-0"
