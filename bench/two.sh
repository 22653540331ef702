o="python3 ../candidate/bench/one.py"; lscpu | grep -i 'cpu family'
export LIMIT=30
$o e-log eighth short log; $o v eighth-vxlan short
if [ ! -e /tmp/no-ten ]; then $o e-ten eighth short LAB_TENANTS=300 | tee /tmp/ten; grep -q ERROR /tmp/ten && touch /tmp/no-ten; fi
[ -e /tmp/no-ten ] || $o v-both eighth-vxlan short log LAB_TENANTS=300
if [ $(basename $PWD) = candidate ]; then
 LIMIT=45; $o e eighth; $o rescue rescue
 for i in 1 2; do read r step < /tmp/rate || { r=20; step=4; }
  LIMIT=85 $o h50@$r harborline-50 pps=${r}000000 | tee /tmp/h
  if grep -q " pass " /tmp/h; then echo $((r+step)) 2; else echo $((r-step)) 2; fi > /tmp/rate
 done
else $o e eighth short; fi; true
