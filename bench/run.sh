# run.sh N: ad4df48b runs in the first N rounds
o="python3 ../candidate/bench/one.py"; lscpu | grep -i 'cpu family' | tr -s ' '
side=$(basename $PWD); echo >> /tmp/n-$side; n=$(wc -l < /tmp/n-$side); export LIMIT=70
if [ $side = start ]; then [ $n -gt $1 ] || $o old harborline; exit 0; fi
$o harborline harborline; LIMIT=35 $o eighth eighth; LIMIT=35 $o rescue rescue
case $n in 1|3) $o half harborline-half;; 2|4) $o udp harborline-udp;; 5) $o half harborline-half; $o udp harborline-udp;; esac; true
