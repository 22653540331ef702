#!/bin/bash
export FERRY_ETCD=$(ls $PWD/../candidate/target/etcd/etcd)
cd ../candidate
for v in "$@"; do IFS=, read r s l g <<< "$v"; echo "== $v"
X_SCHED=$s X_LOCAL=$l X_GAP=$g timeout 60 tools/cost target/release/ferry-lab u$r.toml 2>&1 | grep -E 'seed|ns a pac|p50|settled|shed' | sed -E 's/ns a packet://; s/; [0-9]+ bytes a flow//; s/ms, p50.p99.longest://; s/, first in.*//; s/traffic sent//' | tr -s ' \n' ' '; echo
done
