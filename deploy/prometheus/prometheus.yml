# Example scrape configuration. The targets are the --http-listen addresses of all nodes.
global:
  scrape_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: rangefill
    scheme: https
    tls_config:
      ca_file: /etc/rangefill/certs/ca.crt
      server_name: rangefill
    basic_auth:
      username: root
      password_file: /etc/rangefill/certs/root.password
    static_configs:
      - targets: [10.0.0.1:7401, 10.0.0.4:7411, 10.0.0.7:7421, 10.0.0.9:7431]
