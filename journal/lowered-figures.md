# Lowered figures, and their causes

`./dev scoreboard --write` adds an entry here whenever it lowers a mean in the table. Before that rule, the table was rewritten six times with no cause on record.

## 2027-01-09: luck

- `nasty/three-people`: served_pairs from 0.93 to 0.83, at 881164fb

The table has nine runs of six pairs, and its three timings of a seed mostly agree. One pair that plays 97.9% in place of 98.1% moves a run by 0.17. So both ends were played on the seeds 201 to 320, of which 116 gave a figure:

| | pairs served, with the standard error | frames on time |
| --- | --- | --- |
| 0aec9dfa, which wrote the 0.93 | 0.930 ± 0.010 | 0.9958 |
| 374181e1, whose table had 0.83 | 0.915 ± 0.010 | 0.9946 |
| 08790707 | 0.932 ± 0.010 | 0.9951 |

Of the ten points, about one and a half may be real, which is within the error. Our first guess was [the charge for an unproved line](bug-inconclusive-probe.md). But that is older than both tables, and right wall clocks change nothing (0.900 against 0.894, on 30 seeds).
