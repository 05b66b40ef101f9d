import glob,re,sys,collections,statistics as st
for b in sys.argv[1:]:
    d=collections.defaultdict(list)
    for f in glob.glob(f'sw-{b}-*.out'):
        for l in open(f):
            if l.startswith('R '):
                m=re.findall(r'p99\[([^\]]*)\] late ([\d.]+)% ref (\d+) ([\d.]+)MB',l)[-1]
                d[l.split(':')[0][6:]].append((max(map(int,m[0].split())),float(m[1]),int(m[2]),float(m[3])))
    for k,v in sorted(d.items()): print(k,b,'worst s: med',st.median(x[0] for x in v),'max',max(x[0] for x in v),'late% med',st.median(x[1] for x in v),'seeds refusing',sum(x[2]>0 for x in v),'/',len(v),'max',max(x[2] for x in v),'seeds>1s',sum(x[0]>1000 for x in v),'minMB',min(x[3] for x in v))
