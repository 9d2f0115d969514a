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
    # For a cluster with TLS, copy these two files from its secrets directory and enable:
    # scheme: https
    # tls_config: {ca_file: ca.pem}
    # authorization: {credentials_file: monitoring.credential}

  # Started with: fencecache canary --metrics-port 7399
  - job_name: fencecache-canary
    static_configs:
      - targets: ["127.0.0.1:7399"]
