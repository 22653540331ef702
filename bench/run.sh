export LIMIT=45 FERRY_ETCD=$PWD/target/etcd/etcd
r() { LAB=../$1/target/release/ferry-lab python3 ../candidate/bench/one.py $1 harborline mid; }
echo >> /tmp/n; lscpu | grep -i 'cpu family' | tr -s ' '
case $(wc -l < /tmp/n) in 1) r start;; 2) r candidate; r ports;; 3) r links;; 4) r moves;; 5) r start;; 6) r candidate;; esac; true
