# Stuttering peers lengthen the tail (open)

`mosaic-stress stutter_90 --peers 120 --share 0.05` allows the others' search p99 to be 1.5 times the calm one. **This is a regression.**

| build | seeds 1 to 6 |
| --- | --- |
| 1015d1dd | 1.47, 1.14, 1.41, 1.37, 1.06, 1.35 |
| e89ab268 | 1.17, 1.31, 1.33, 1.40, 1.38, 1.17 |
| 7d020143 | 1.39, 1.39, 1.40, 1.37, 1.32, 1.35 |
| b95f70fc | **1.66**, 1.39, 1.43, 1.36, 1.39, 1.04 |
| 36f18a50 | 0.98, 1.35, 1.47, 1.30, 1.34, 1.40 |
| d01b0677 | **1.78**, 1.19, **1.89**, **1.63**, 1.37, 1.35 |
| the same without the door's wait at a flood's first sign | 1.41, 1.34, **1.80**, 1.32, 1.45, 1.17 |

The p99 is that of the slowest few searches, so these seeds do not name the commit. The door's wait may be a part of it.
