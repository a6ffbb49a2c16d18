apiVersion: v2
name: replayaudit
description: Names the machine that computed wrong numbers in a training run, and knows where to resume
version: 0.4.0-dev11
appVersion: "0.4.0.dev11"
