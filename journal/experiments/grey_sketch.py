"""The signs that two tiny grey pictures gave in journal/insets.md. They lost to insets.

`sketch` takes a picture's width, height and grey pixels. `feats` takes two sketches and the homography between them, in
fractions of each picture's longer side, and returns a value for each of NAMES.
"""

import cv2
import numpy as np

# Cells, and grey levels.
N, L = 1024, 256
NAMES = "Has Misfit HighMisfit Unlike BlobUnlike OutUnlike Flat BlobDetail BlobMostDetail BlobModal BlobLeastModal OutModal Patch Seam SeamMost SeamPatch Solid Elsewhere".split()


def sketch(p):
    w, h, g = p
    s = (N / w / h) ** 0.5
    a = cv2.resize(g.astype("f"), (max(2, round(w * s)), max(2, round(h * s))), interpolation=3)
    lo, hi = a.min(), a.max()
    a = np.round((a - lo) / max(hi - lo, 1) * (L - 1)) / (L - 1)
    return a.astype("f"), np.array([w, h]) / max(w, h)


def warp(b, eb, a, ea, H):
    # b sampled on a's grid; H maps a->b
    h, w = a.shape
    hb, wb = b.shape
    A = np.array([[ea[0] / w, 0, ea[0] / w / 2], [0, ea[1] / h, ea[1] / h / 2], [0, 0, 1]])
    B = np.array([[wb / eb[0], 0, -0.5], [0, hb / eb[1], -0.5], [0, 0, 1]])
    M = B @ H @ A
    S = np.array([[0.5, 0, -0.25], [0, 0.5, -0.25], [0, 0, 1]])
    f = cv2.warpPerspective(b, M @ S, (2 * w, 2 * h), flags=1 | 16, borderMode=1)
    v = cv2.warpPerspective(np.ones_like(b), M @ S, (2 * w, 2 * h), flags=0 | 16)
    return cv2.resize(f, (w, h), interpolation=3), cv2.resize(v, (w, h), interpolation=3) > 0.99


box = lambda x, k=3: cv2.blur(x, (k, k))


def modal(a, w):
    h = np.bincount(np.clip(np.round(a * 31).astype(int), 0, 31).ravel(), w.ravel(), 32)
    return (h[1:] + h[:-1]).max() / (w.sum() + 3)


def seam(a, b, at, V, mis, n):
    h, w = a.shape
    d = np.clip(mis * 2 - 0.6, 0, 1) * V
    g = d - 0.35
    C = np.pad(g.cumsum(0).cumsum(1), ((1, 0), (1, 0)))
    E = C[None] - C[:, None]
    E[np.tril_indices(h + 1)] = 0
    Z = E - np.minimum.accumulate(E, 2)
    y0, y1, x1 = np.unravel_index(Z.argmax(), Z.shape)
    x0 = E[y0, y1, : x1 + 1].argmin()
    if min(y1 - y0, x1 - x0) < h * 0.1:
        return [0, 0, 0, 0, 0, np.sqrt(d.sum() / n)], (0, 0, 0, 0)
    tot = np.zeros(2)
    cnt = 0
    for P, v, (l, r, t, u) in ((np.array([a, b]), V, (x0, x1, y0, y1)), (np.array([a.T, b.T]), V.T, (y0, y1, x0, x1))):
        P = np.pad(P[:, t:u], ((0, 0), (0, 0), (4, 4)), "reflect")
        v = np.pad(v[t:u], ((0, 0), (4, 4)))
        for e in (l, r):
            best = None
            for x in (e + 3, e + 4):
                if x + 3 >= P.shape[2] or x < 3:
                    continue
                ok = v[:, x - 1] * v[:, x + 1]
                st = np.abs(P[:, :, x + 1] - P[:, :, x - 1])
                k = (st * ok).sum()
                if best is None or k > best[0]:
                    o = np.abs(P[:, :, x + 2] - P[:, :, x + 1]) + np.abs(P[:, :, x - 2] - P[:, :, x - 1])
                    best = k, ((st - o) / (st + o + 0.03) * ok).sum(1), ok.sum()
            if best:
                tot += best[1]
                cnt += best[2]
    s = tot / (cnt + 8)
    area = (y1 - y0) * (x1 - x0)
    ins = d[y0:y1, x0:x1].sum()
    return [
        np.sqrt(area / n),
        s.min(),
        s.max(),
        max(s.min(), 0) * min(1, area / n / 0.06),
        ins / area,
        np.sqrt(max(0, d.sum() - ins) / (n - area + 10 if n > area else 10)),
    ], (y0, y1, x0, x1)


def feats(a, ea, b, eb, H):
    aw, v = warp(a, ea, b, eb, np.linalg.inv(H))
    a, b = b, aw
    n = v.sum()
    if n < 16:
        return [0] * len(NAMES)
    x, y = a[v], b[v]
    X = np.c_[np.ones(n), x, x * x]
    w = np.ones(n)
    for _ in range(4):
        c = np.linalg.solve((X.T * w) @ X + 1e-4 * np.eye(3), (X.T * w) @ y)
        w = 1 / (0.02**2 + (X @ c - y) ** 2)
        w /= w.mean()
    at = (c[0] + c[1] * a + c[2] * a * a).astype("f")
    V = v.astype("f")
    bv = box(V) + 1e-6
    m = lambda z: box(z * V) / bv
    ma, mb = m(at), m(b)
    va = np.maximum(m(at * at) - ma * ma, 0)
    vb = np.maximum(m(b * b) - mb * mb, 0)
    cov = m(at * b) - ma * mb
    e = 0.025**2
    unl = (va + vb - 2 * cov) / (va + vb + 2 * e)
    mis = np.abs(at - b) / (0.04 + 0.6 * np.sqrt(np.minimum(va, vb)))
    sm, (y0, y1, x0, x1) = seam(a, b, at, V, mis, n)
    blob = V * 0
    blob[y0:y1, x0:x1] = V[y0:y1, x0:x1]
    out = V - blob
    mean = lambda z, w: (z * w).sum() / (w.sum() + 5)
    return [
        1,
        np.log(0.05 + np.median(mis[v])),
        np.log(0.1 + np.quantile(mis[v], 0.9)),
        np.log(0.02 + mean(unl, V)),
        mean(unl, blob),
        mean(unl, out),
        mean((np.maximum(va, vb) < 0.015**2), out),
        np.log(0.02 + min(mean(np.sqrt(z), blob) for z in (va, vb))),
        np.log(0.02 + max(mean(np.sqrt(z), blob) for z in (va, vb))),
        max(modal(a, blob), modal(b, blob)),
        min(modal(a, blob), modal(b, blob)),
        max(modal(a, out), modal(b, out)),
        *sm,
    ]
