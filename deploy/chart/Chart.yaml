apiVersion: v2
name: airpact
description: One provider's nodes in an Airpact pool. See docs/guides/deploying.md.
version: 0.1.0
# For pods that count from 1, and a pause before a stop in an image with no shell.
kubeVersion: ">=1.31.0-0"
