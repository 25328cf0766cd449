# An example for Prometheus. The rules and the dashboard find these jobs by their names, which start with "driftway".
rule_files: [alerts.yml]
scrape_configs:
  - job_name: driftway-node
    static_configs:
      - targets: ["10.0.0.1:7403", "10.0.0.2:7403"]  # Each node's monitor_http.
  - job_name: driftway-watch
    static_configs:
      - targets: ["127.0.0.1:7404"]  # The address of `watch --metrics`.
