rule_files: [alerts.yml]
scrape_configs:
  - job_name: replayaudit
    scrape_interval: 15s
    static_configs:
      - targets: [n0:7300, n1:7300, n2:7300]
    # Leave the rest out for a cluster without TLS.
    scheme: https
    tls_config:
      server_name: node.replayaudit
      ca_file: reader-prometheus/ca.pem
      cert_file: reader-prometheus/cert.pem
      key_file: reader-prometheus/key.pem
