"""Runs a shortened harborline-half. Usage: run.py LIST_FOR_RUN_0 LIST_FOR_RUN_1 ..; each is BITS:MPPS[:perf|:shm], with commas."""
import json,os,re,subprocess,sys,time
n=int(open('.n').read()) if os.path.exists('.n') else 0
open('.n','w').write(str(n+1))
here=os.path.dirname(os.path.abspath(__file__))
def short(v): return f'{v/1e6:.1f}M' if v>=1e6 else f'{v//1000}k' if v>=1e4 else str(v)
def sh(c): return subprocess.run(c,shell=True,capture_output=True,text=True).stdout
def stolen(): return int(open('/proc/stat').read().split()[8])/100
for v in sys.argv[1+n%(len(sys.argv)-1)].split(','):
    bits,mpps,*o=v.split(':')
    s=open(here+'/../scenarios/harborline-half.toml').read()
    if 'full' not in o:
        for a,b in [('"30s"','"12s"'),('12_000_000','4_000_000'),('400_000','300_000'),('"5s"','"4s"'),('"18s"','"8s"')]: s=s.replace(a,b)
    open('/tmp/s.toml','w').write(s.replace('12_500_000',str(int(float(mpps)*1e6))))
    env=dict(os.environ,FERRY_TRIAL=bits,FERRY_ETCD=here+'/../target/etcd/etcd')
    if 'shm' in o: env['TMPDIR']='/dev/shm'
    sh('rm -f /tmp/r.json'); t=time.time(); st=stolen()
    c='timeout -k 3 %d target/release/ferry-lab run /tmp/s.toml --report /tmp/r.json'%(120 if 'full' in o else 60)
    if 'perf' in o: c='perf record -g -q -a -F 99 -e cpu-clock -o /tmp/p.data -- '+c
    p=subprocess.run(c,shell=True,env=env,capture_output=True,text=True)
    print(f'#{v} {time.time()-t:.0f}s stolen {stolen()-st:.0f}',end=' ')
    try:
        r=json.load(open('/tmp/r.json')); k=r['cost']; d=r['delay_ms']; C=r['counters']
        print(r['verdict'],f"ns {k['instance_cpu_ns_per_packet']:.0f}/{k['switch_cpu_ns_per_packet']:.0f} idle {k['idle_polling_cores']:.1f} shed {r['shed']['packets']} quiet {d['quiet']['p50']:.1f}/{d['quiet']['p99']:.0f} max {max(x['max'] for x in d.values()):.0f} pause {r['pause_ms']['max']:.0f} late {r['traffic']['worst_lateness_ms']:.0f}",
          'ops',[(round(x['settled_s'],2),round(x['cpu_s'],1),x['moves'],x['aborted_moves']) for x in r['operations']])
        for g in('switches','instances'):
            print(g[0],*(f"{a.replace('_total','').replace('_packets','').replace('datagrams','dg')}={short(b)}" for a,b in C[g].items() if b and re.match(r'(bundled_p|ring_sp|datagrams_sent.edge|forwarded|markers_sent|messages_sent)',a)),end='; ')
        D=r['delay_over_time']; print('p99',*(f"{max(x['p99_ms'] for x in D[i:i+50]):.0f}" for i in range(0,len(D),50)))
    except Exception as e: print(repr(e),(p.stdout+p.stderr)[-250:])
    if 'perf' in o:
        import collections as co
        def name(x): return ':'.join(re.sub(r'[<>]| as [^>]*|::h[0-9a-f]{16}|::..closure..','',x).strip().split('::')[-2:])[-20:]
        comm,incl,callers=co.Counter(),co.Counter(),co.Counter()
        for b in sh('perf script -i /tmp/p.data --no-inline -F comm,ip,sym 2>/dev/null').split('\n\n'):
            l=b.strip().splitlines()
            if len(l)<2 or l[0].startswith('swapper'): continue
            fs=[x.split(None,1)[-1] for x in l[1:]]
            comm[re.sub(r'[\d. -]','',l[0])[:9]]+=1
            own=[name(f) for f in fs if re.match(r'<?ferry_(protocol|wire|node|flows)',f)]
            if not l[0].startswith('traffic'): incl.update(set(own))
            if re.search('search_tree|alloc|_int_free',fs[0]): callers[('T ' if 'search' in fs[0] else 'M ')+'<'.join(own[:1])]+=1
        for c,k,cut in((comm,7,150),(callers,6,200),(incl,90,1330)): print(' '.join(f'{x}={a/99:.1f}' for x,a in c.most_common(k))[:cut])
