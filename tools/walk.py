import sys,struct,json,os,bisect
d=sys.argv[1]; N=int(sys.argv[2]); V=len(sys.argv)>3
r=json.load(open(d+'/report.json')); c=r['cost']
print(r['verdict'],[round(c[k+'_cpu_ns_per_packet']) for k in('instance','switch','runner')],round(c['idle_polling_cores'],1),*(f"{k} {v['p50']:.0f}/{v['p99']:.0f}/{v['p999']:.0f}/{v['max']:.0f}" for k,v in r['delay_ms'].items() if v['samples']),[o['settled_s'] for o in r['operations']])
def load(n):
    b=open(f'{d}/{n}','rb').read(); return list(struct.iter_unpack('8Q',b[:len(b)//64*64]))
for l in [l.split() for l in open(d+'/log') if l.startswith('SPIKE')][:N]:
    at,t0,dl,sw,sh=float(l[1]),*map(int,l[2:6]); ws=' '.join(l[6:]).split(','); z=t0//8000000*8000000
    f=lambda t:f'{(t-z)/1e6:.1f}'
    print(f'## {at} delay {dl/1e6:.0f} from {f(t0)} to {f(t0+dl)}')
    for n in [f'shard {sh}',f'shard {sw%12}',f'switch {sw}']+[w if w.startswith('worker') else 'worker '+w for w in ws]:
        T=load(n); o=[]
        for p,t in zip(T,T[1:]):
            if t[1]>=t0 and t[0]<=t0+dl:
                if t[1]-t[0]<150000 and not (n[:2]=='sh' and t[4]&4) and n[:2]!='sw' and not (n[0]=='w' and t[3]>200): continue
                cpu=(t[7]-p[7])/1e6; w=(t[1]-t[0])/1e6
                s=f'{f(t[0])}-{f(t[1])}'+(f'(cpu{cpu:.1f})' if w>cpu+.5 else '')
                if n[:2]=='sh': s+=''.join(x for x,b in zip('bxF',(t[4]&1,not t[4]&2,t[4]&4)) if b)+(f'r{t[3]//1000}' if t[3]>999 else '')
                else: s+=''.join(x for x,b in zip('Mmhe',(1,2,4,8)) if t[4]&b)+(f'p{t[3]}' if t[3] else '')
                o.append(s)
        print('  ',n,' '.join(o))
