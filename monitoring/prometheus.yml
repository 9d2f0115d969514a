# Create targets.json with: fencecache config targets > targets.json
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: fencecache
    file_sd_configs:
      - files: [targets.json]
    # Copy this file from the cluster's secrets directory.
    authorization: {credentials_file: monitoring.credential}
    # For a cluster with TLS, also copy ca.pem and enable:
    # scheme: https
    # tls_config: {ca_file: ca.pem}

  # Started with: fencecache canary --metrics-port 7399
  - job_name: fencecache-canary
    static_configs:
      - targets: ["127.0.0.1:7399"]
