# bench/starved.py, with each machine queue and datagrams by kind. PYTHONPATH=scripts:bench LOG=FILE python3 THIS [OPTIONS]
import sys, json, subprocess, threading, time, re, os
from collections import Counter
from pathlib import Path
import starved as s
NAMES=s.CONTROL|s.OTHERS|{21:'hear',22:'tell',30:'recheck',31:'askteller',12:'inquiry',13:'relay',15:'recent',23:'findroute'}
KINDS={'slow':s.SLOW,'mid':s.MIDDLING,'quick':[m for m in range(16) if m not in s.SLOW+s.MIDDLING]}
init=s.Spell.__init__
def spell(self,name,peers,b,e):
    init(self,name,peers,b,e)
    if name not in('load','idle'): return
    allp=self.pairs
    for k,ms in KINDS.items():
        self.pairs=[p for i,p in enumerate(allp) if i%16 in ms]
        sent={n:self.rate(f'method_datagrams_sent_total{{method="{m}"}}') for m,n in NAMES.items()}
        print('  ',k,f"{self.rate('datagrams_sent_total'):.1f}:",', '.join(f'{n} {r:.1f}' for n,r in Counter(sent).most_common() if r>=.1), *(f'{n} {self.rate(n):.3f}' for n in ('searches_admitted_total','read_messages_total','reads_served_total')))
    self.pairs=allp
    if name=='load':
        keys={k for a,b in allp for k in b.metrics if re.search('read|hedg|hear|recheck|hub|search',k) and 'total' in k and 'machine' not in k and 'phases' not in k}
        print('  ','; '.join(f'{k} {self.rate(k):.3f}' for k in sorted(keys) if self.rate(k)>0.001))
s.Spell.__init__=spell
gen=s.generate
def generate(network,share,start,seconds,hot):
    if share==s.LIGHT_SHARE: return gen(network,share,start,seconds,hot)
    rows=[]
    def watch():
        last={}
        for t in range(2*(seconds+3)):
            time.sleep(max(0,start+t/2-time.time()))
            q=[x for x in json.loads(subprocess.run('tc -s -j qdisc show dev lo'.split(),capture_output=True).stdout) if x['kind']=='pfifo']
            q.sort(key=lambda x:int(x['parent'].split(':')[1]))
            rows.append(f'{t/2:5.1f} q ms '+' '.join(f"{x['qlen']/x['options']['limit']*4000:4.0f}" for x in q[:8])+'  use% '+' '.join(f"{(x['packets']-last.get(x['parent'],x['packets']))*2/(x['options']['limit']/4)*100:3.0f}" for x in q[:8]))
            last={x['parent']:x['packets'] for x in q}
    th=threading.Thread(target=watch); th.start()
    r=gen(network,share,start,seconds,hot); th.join()
    print('\n'.join(rows[:12]+rows[12::2])); print('start',start,time.strftime('%T',time.gmtime(start)))
    lines=sorted(f'{l} <{i%16}>' for i,p in enumerate(network.peers) for l in Path(f'{p.data}.log').read_text().splitlines())
    Path(os.environ["LOG"]).write_text('\n'.join(lines))
    return r
s.generate=generate
sys.exit(s.main())
