"""Real clients through a large tier of mixed builds, under a scheduler that is frozen, killed and restarted."""
import os, sys, subprocess, socket, struct, threading, time, select, signal
sys.path.insert(0,'/work/shared/findings/operator'); sys.dont_write_bytecode=True
NEW=os.path.realpath(os.environ['NEW']); OLD='/work/team/ref/ad4df48b/ferry'
mode=sys.argv[-1]
os.environ['FERRY']=NEW if mode=='new' else OLD
import rig
from rig import *
if '--inside' not in sys.argv: sys.exit(subprocess.call(isolated(mode)))
network(); os.environ['FERRY_SCHEDULER']='t'
cores=sorted(os.sched_getaffinity(0))[:2] if mode!='newsw' else sorted(os.sched_getaffinity(0))[2:]
def sched(): return start(f"env FERRY_LOG=debug {NEW} scheduler --name t --cores {cores[0]},{cores[1]}",'box')
S=sched(); N=26; F=rig.FERRY
open("ferry.toml","w").write(f"""public = ["203.0.113.0/28", "203.0.113.16"]
mtu = 1500
switches = {N}
slots = 2048
vips = [{{ address = "{VIP}:80", backends = [{{ address = "172.16.0.2:80" }}] }}]
[edge]
peers = ["192.0.2.0/24"]
routes = [{{ side = "tenants", prefix = "10.0.0.0/16", {route("tenant")} }},
 {{ side = "outside", prefix = "0.0.0.0/0", {route("outside")} }},
 {{ side = "backends", prefix = "172.16.0.0/16", {route("backend")} }}]
[tenants.acme]
vni = 5001
public = ["203.0.113.16"]
routes = [{{ prefix = "10.0.0.0/16", {route("acme")} }}]
""")
ferry("keys keys --hosts 192.0.2.254")
os.environ.update(FERRY_API="192.0.2.254:7001", FERRY_KEYS=os.path.abspath("keys"))
common="--coordinators 192.0.2.254:7000 --keys keys"
start(f"{F} log-member --id 0 --members 192.0.2.254:2379 --disk disk --keys keys")
co=lambda f: start(f"{f} coordinator --id 0 --log 192.0.2.254:2379 {common} --metrics 192.0.2.254:9700")
C=co(F); ferry("init ferry.toml --new")
sw=[start(f"{OLD if mode=='oldsw' else NEW} switch --id {n} --edge 192.0.2.1:{4789+n} --listen 192.0.2.1:{7100+n} --state-dir switch-{n} {common} --metrics 192.0.2.1:{9800+n}","box") for n in range(N)]
I=[start(f"{OLD if mode!='new' and n%2 else NEW} instance --id {n} --listen 192.0.2.1:{7200+n} {common} --metrics 192.0.2.1:{9720+n}","box") for n in range(6)]
for _ in range(100):
    if ferry("status",False).count(" spare ")>=6: break
    time.sleep(.1)
ferry("scale 2")
for _ in range(20):
    if " 0% packet loss" in sh(f"ping -c1 -W1 {FAR}","tenant",False): break
    time.sleep(.2)
def big(s): s.setsockopt(socket.SOL_SOCKET,33,32<<20); return s
srv=[]
for h,a in (('outside',(FAR,9000)),('backend',('172.16.0.2',80))):
    with inside(h): s=big(socket.socket(type=socket.SOCK_DGRAM)); s.bind(a); srv.append(s)
cl=[]
for h,to in (('tenant',(FAR,9000)),('acme',(FAR,9000)),('outside',(VIP,80))):
    with inside(h):
        for _ in range(300): s=socket.socket(type=socket.SOCK_DGRAM); s.connect(to); cl.append(s)
with inside('tenant'):
    # idle flows, so that moves have several large parts
    for k in range(12):
        s=socket.socket(type=socket.SOCK_DGRAM)
        for p in range(5000):
            s.sendto(b'x',(FAR,10000+p))
            if p%100==0: time.sleep(.003)
sent=[0]*len(cl); up=[0]*len(cl); got=[0]*len(cl); seen={}; bad={}; stop=False; worst={}; phase='start'
def note(k): bad[(phase,k)]=bad.get((phase,k),0)+1
def serve(s):
    while True:
        b,a=s.recvfrom(2000); i,n,t=struct.unpack_from('IId',b)
        if seen.setdefault(i,a)!=a: note('remapped')
        if n!=up[i]: note('up gap' if n>up[i] else 'up dup/order')
        up[i]=max(up[i],n+1); s.sendto(b,a)
def recv():
    e=select.epoll(); by={s.fileno():(i,s) for i,s in enumerate(cl)}
    for f in by: e.register(f,select.EPOLLIN)
    while True:
        for f,_ in e.poll():
            me,s=by[f]
            try: b=s.recv(2000)
            except OSError: note('refused'); continue
            i,n,t=struct.unpack_from('IId',b)
            if i!=me: note('wrong client'); continue
            if n!=got[i]: note('down gap' if n>got[i] else 'down dup/order')
            got[i]=max(got[i],n+1); worst[phase]=max(worst.get(phase,0),time.monotonic()-t)
def send():
    while not stop:
        for i,s in enumerate(cl):
            try: s.send(struct.pack('IId',i,sent[i],time.monotonic())+bytes(i%5*200)); sent[i]+=1
            except OSError: note('refused')
            if i%10==0: time.sleep(.004)
for f,a in [(serve,(s,)) for s in srv]+[(recv,()),(send,())]: threading.Thread(target=f,args=a,daemon=True).start()
hogs=[subprocess.Popen(['taskset','-c',str(c),'nice','-n','15','sh','-c','while :; do :; done']) for c in cores]
def step(name,to,act=None,undo=None):
    global phase; phase=name
    p=subprocess.Popen([NEW,'scale',str(to)],stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True); time.sleep(.15)
    if act: act()
    time.sleep(1)
    if undo: undo()
    o=p.communicate(timeout=25)[0].strip().splitlines(); print(name,p.returncode,o[-1:],flush=True); time.sleep(.3)
time.sleep(1.5); sig=lambda p,s:(lambda:p.send_signal(s))
step('plain',6); step('plain back',3)
if mode!='new': C.kill(); C.wait(); C=co(NEW); time.sleep(3)
step('scheduler frozen',6,sig(S,19),sig(S,18)); step('scheduler killed',2,S.kill); S.wait()
def again():
    global S; S=sched()
step('scheduler restarted',5,again); step('instance frozen',3,sig(I[0],19),sig(I[0],18)); step('switch frozen',6,sig(sw[0],19),sig(sw[0],18)); step('last',1)
stop=True; time.sleep(2)
print(mode,'sent',sum(sent),'arrived',sum(up),'answered',sum(got),'findings',bad,'\nworst round trip ms',{k:round(v*1e3) for k,v in worst.items()})
print(sh(f"grep -o 'the tick has changed.*\\|panicked.*\\|the scheduler has gone\\|found the scheduler' log | sort | uniq -c; {NEW} audit; {NEW} tenant list --json | grep home; {NEW} status | tail -8",check=False))
print('dead', [p.args[-1][:70] for p in sw+I if p.poll() is not None])
