# Settings that all nodes share. Each key is the name of a flag; see
# `sluice meta --help`, `sluice shard --help` and `sluice gateway --help`.
# What differs between nodes goes in /etc/sluice/NAME.env.

secret-file: /etc/sluice/secret
# meta: [m1:7000, m2:7000, m3:7000]
# shards: 8
# shared-buffers: 4GB
