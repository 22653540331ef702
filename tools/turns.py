#!/usr/bin/env python3
"""Experiment: runs a scenario with the log of turns, and walks its worst packets. turns.py run PROGRAM SCENARIO DIR [K=V...] | show DIR N"""
import json, os, shutil, struct, subprocess, sys, time
from bisect import bisect_left
from collections import Counter, defaultdict
B,E,DUE,CPU,CORE,PK,MV,FL,FLT,NIV,NV,M0,M1,M2,M3,TICK=range(16)
def stolen(): return int(open('/proc/stat').readline().split()[8])/100
def run(program,scenario,d,env):
    shutil.rmtree(d,ignore_errors=True); os.makedirs(d)
    e={'X_SLOW':'24',**dict(it.split('=') for it in env)}
    if e.get('T')!='0': e['X_TRACE']=d
    text=open(e.get('SC',scenario)).read(); scenario=d+'/s.toml'
    open(scenario,'w').write(text.replace('pps = 25_','pps = '+e.get('M','25')+'_'))
    s=stolen()
    with open(d+'/log','w') as log: subprocess.run(['timeout','100',program,'run',scenario,'--seed',str(time.time_ns()%10**9),'--report',d+'/report.json'],env={**os.environ,**e},stdout=log,stderr=log)
    open(d+'/note','w').write(f"{' '.join(env).replace('X_','')} st={stolen()-s:.1f}")
def load(d):
    lines=open(d+'/worst').read().splitlines(); t0=int(lines[0]); T={}
    for f in os.listdir(d):
        p=f.split()
        if len(p)==3 and p[0]!='coordinator':
            T[p[0],p[1]]=sorted(r for r in struct.iter_unpack('16I',open(d+'/'+f,'rb').read()) if r[0]>=t0)
    return t0,[l.split() for l in lines[1:]],T
def cause(r):
    w=r[E]-r[B]
    if r[CPU]<w/2: return 'pre' if r[NIV] else 'blk' if r[NV]>1 else 'stl'
    return 'flt' if r[FLT] else 'cpu'
def part(r):
    m=[0,r[M0],r[M1],r[M2],r[M3],r[E]-r[B]]
    return max(zip((b-a for a,b in zip(m,m[1:])),('msg','rd','poll','snd','fin')))[1]
def q(v,*ps):
    v=sorted(v) or [0]
    return '/'.join(f'{v[min(len(v)-1,int(len(v)*p))]/1000:.1f}' for p in ps)
def show(d,n):
    try: r=json.load(open(d+'/report.json'))
    except OSError: print(open(d+'/note').read(),open(d+'/log').read()[-600:]); return
    c,dl=r['cost'],r['delay_ms']
    print(open(d+'/note').read(),r['verdict'],'+'.join(f"{c[k+'_cpu_ns_per_packet']:.0f}" for k in('instance','switch','runner')),f"idle={c['idle_polling_cores']:.1f}",*(f"{k[0]}={dl[k]['p50']:.1f}/{dl[k]['p99']:.1f}/{dl[k]['max']:.0f}" for k in('quiet','moved','unmoved')),f"pause={r['pause_ms']['p50']:.0f}/{r['pause_ms']['max']:.0f}",'s='+','.join(f"{o.get('settled_s') or 0:.1f}" for o in r['operations']),'' if r['verdict']=='pass' else r['reasons'][0][:50])
    pts=r['delay_over_time']; print(' max of 20ms p50/90/99/100 after 1 s:',q([p['max_ms']*1000 for p in pts[50:]],.5,.9,.99,1))
    if not os.path.exists(d+'/worst'): return
    t0,worst,T=load(d); t1=t0+pts[-1]['at_s']*1e6
    for k,v in (it.split('=') for it in open(d+'/note').read().split()):
        if k.startswith('AB'):
            w=defaultdict(list)
            for p in pts[40:]:
                t=int(t0+p['at_s']*1e6)
                if 25000<t%160000<125000: w[t//160000].append(p)
            out=[]
            for side in 0,1:
                ws=[ps for i,ps in w.items() if (int(v)==1 or bin(i&(int(v)-1)).count('1')&1)==side]
                if ws: out.append('/'.join(f'{sum(f([p[key] for p in ps]) for ps in ws)/len(ws):.1f}' for key,f in(('p50_ms',lambda v:sum(v)/len(v)),('p99_ms',max),('max_ms',max))))
            print('',k,' > '.join(out),end=';')
    print()
    long=defaultdict(list); waits=defaultdict(list); ticks=Counter()
    for (k,_),rs in T.items():
        for x in rs:
            if x[B]>t1: break
            if x[B]<t0+5e5: continue
            if x[DUE] and x[B]>x[DUE]: waits[k].append(x[B]-x[DUE])
            w=x[E]-x[B]
            if w>(4000 if k=='switch' else 7000): long[k[:2]+':'+cause(x)].append(w)
    for x in T['switch','0']: ticks[x[TICK]/1000]+=x[TICK]/1e6*(x[B]<t1)
    print(' wait',*(f'{k[:2]}={q(v,.5,.99,1)}' for k,v in sorted(waits.items())),'ticks',*(f'{k:g}:{v:.0f}' for k,v in sorted(ticks.items())))
    print(' long',*(f'{k}={len(v)},{max(v)/1000:.0f}' for k,v in sorted(long.items())))
    def stage(key,since,flag,until):
        rs=T[key]; i=bisect_left(rs,(since,)); j=i
        while j<len(rs)-1 and not (rs[j][FL]&flag and not (key[0]=='worker' and not rs[j][PK] and len(ws)==1) and not (key[0]=='worker' and j==i and rs[j-1][FL]&4) if flag else rs[j][E]>=until): j+=1
        odd=(2500,'')
        for x in rs[max(0,i-1):j+1]:
            if x[E]<since: continue
            w=x[E]-x[B]; wt=x[B]-x[DUE] if x[DUE] else 0
            odd=max(odd,(w,f'[{cause(x)}{w/1000:.0f} {part(x)}]'),(wt,f'[w{wt/1000:.0f}]'))
        if j-i>4: odd=(0,odd[1]+f'x{j-i+1}')
        emptied=[x[B]+x[M0] for x in rs[i:j] if x[FL]&2 and x[B]+x[M0]<until]
        if not flag and emptied: odd=(0,odd[1]+f' sent>{(emptied[-1]-since)/1000:.0f}')
        end=rs[j][E] if flag else until
        return end,f'{(end-since)/1000:.0f}{odd[1]}'
    shards=sum(k=='shard' for k,_ in T)
    for t,delay,shard,sw,*ws in worst:
        if int(t)-t0<5e5 or (n:=n-1)<0: continue
        t=int(t); end=t+int(delay); out=[]; at=t
        for name,key,flag in [('of',('shard',shard),8),('fl',('shard',str(int(sw)%shards)),16),('sw',('switch',sw),2),*[('wk',('worker',w),2) for w in ws],('rx',('shard',shard),0)]:
            try: at,text=stage(key,at,flag,end)
            except (IndexError,KeyError): text='?'
            out.append(name+text)
        print(f' {(t-t0)/1e6:.3f} {int(delay)/1000:.0f}:',*out)
if __name__=='__main__':
    if sys.argv[1]=='run': run(*sys.argv[2:5],sys.argv[5:])
    elif sys.argv[1]=='show': show(sys.argv[2],int(sys.argv[3]))
    else:
        # next PROGRAM SCENARIO N 'K=V K=V' ...: the next variant at each call
        i=int(open('/tmp/turn').read()) if os.path.exists('/tmp/turn') else 0
        open('/tmp/turn','w').write(str(i+1)); v=sys.argv[5:]
        run(*sys.argv[2:4],'/dev/shm/turns',v[i%len(v)].split()); show('/dev/shm/turns',int(sys.argv[4]))
