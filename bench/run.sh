o="python3 ../candidate/bench/one.py"; lscpu | grep -i 'cpu family' | tr -s ' '
[ $(basename $PWD) = candidate ] && new=1
case $1 in
evening) LIMIT=110 $o harborline harborline ;;
small) if [ $new ]; then LIMIT=40 $o eighth eighth; LIMIT=40 $o rescue rescue; fi; LIMIT=25 $o vxlan eighth-vxlan short ;;
large) if [ $new ]; then export LIMIT=70; $o half harborline-half; $o udp harborline-udp; LIMIT=80 $o h50 harborline-50 pps=$2; fi ;;
esac; true
