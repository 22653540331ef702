o="python3 ../candidate/bench/one.py"; lscpu | grep -i 'cpu family' | tr -s ' '
export LIMIT=20; $o e-log eighth short log; LIMIT=40 $o half-ten harborline-half mid tenants=2400
if [ $(basename $PWD) = candidate ]; then
 $o e eighth short
 LIMIT=40; $o half harborline-half mid; $o half-log harborline-half mid log
fi; true
