o="python3 ../candidate/bench/one.py"; lscpu | grep -i 'cpu family' | tr -s ' '
if [ $(basename $PWD) = candidate ]; then
 LIMIT=40 $o h12 harborline mid; LIMIT=40 $o h16 harborline mid LAB_SHARDS=16
 read r step < /tmp/rate || { r=18; step=3; }
 LIMIT=80 $o h50@$r harborline-50 pps=${r}000000 | tee /tmp/h
 if grep -q " pass " /tmp/h; then echo $((r+step)) 3; else echo $((r-step)) 3; fi > /tmp/rate
else LIMIT=70 $o h12 harborline mid LAB_SHARDS=12; fi; true
