# one.py LABEL SCENARIO [short] [key=value ...] [ENV=value ...]
import sys,os,re,json,subprocess,time,tempfile,shutil
label,name,*rest=sys.argv[1:]
s=open(f'scenarios/{name}.toml').read()
env=dict(os.environ); d=tempfile.mkdtemp()
for r in rest:
    if r=='short':
        s=re.sub(r'(?m)^duration = .*','duration = "6s"',s); a=s.split('[[step]]'); s=a[0]+'[[step]]'+a[1]+s[s.index('[expect]'):]
    elif r=='mid': s=s.replace('"30s"','"11s"').replace('at = "5s"','at = "2s"').replace('at = "18s"','at = "6500ms"')
    elif r.startswith('tenants='): s=s.replace('[tier]\n','[tier]\n'+r+'\n')
    elif r=='log': env['FERRY_NAT_LOG']=d
    elif r[0].isupper(): k,v=r.split('=',1); env[k]=v
    else: k,v=r.split('=',1); s=re.sub(rf'(?m)^{k} = .*',f'{k} = {v}',s)
open(d+'/s.toml','w').write(s)
st=lambda:int(open('/proc/stat').readline().split()[8])/100
seed=time.time_ns()%10**9; s0=st()
p=subprocess.run(['timeout','-k','2',env.get('LIMIT','75'),env.get('LAB','target/release/ferry-lab'),'run',d+'/s.toml','--seed',str(seed),'--report',d+'/r.json'],env=env,capture_output=True,text=True)
try:
    r=json.load(open(d+'/r.json')); c=r['cost']; m=r['delay_ms']
    ns=[round(c.get(k+'_cpu_ns_per_packet',0)) for k in('instance','switch','runner')]
    print(label,r['verdict'],seed,f"{r['traffic']['delivered_pps']/1e6:.2f}M",'+'.join(map(str,ns)),f"={sum(ns)} {c['instance_bytes_per_flow']:.0f}B q {m['quiet']['p50']:.1f}/{m['quiet']['p99']:.2f} moved {m['moved']['max']:.1f} unm {m['unmoved']['max']:.0f} pause {r['pause_ms']['max']:.1f} set",'/'.join(f"{o.get('settled_s') or 0:.2f}" for o in r['operations']),f"ab {sum(o.get('aborted_moves',0) for o in r['operations'])} shed {sum(v for k,v in r['counters']['switches'].items() if 'shed' in k)} viol {sum(r['violations'].values())} idle {c['idle_polling_cores']:.1f} stolen {st()-s0:.1f}",' | '.join(x[:60] for x in r['reasons'][:1]))
except Exception as e: print(label,'ERROR',repr(e),(p.stdout+p.stderr)[-300:])
shutil.rmtree(d)
