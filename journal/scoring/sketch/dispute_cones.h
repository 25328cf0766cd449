// Lost: count objectors and backers in the cone that faces away from each rival.
P(dscore, .15);
P(plaus, 1.1);
P(fastq, .25);
P(conew, .1);
P(a0, .1);
P(kk, 4);
P(cap_ratio, .3);
P(g0, .06);
P(g1, .13);
P(budget, .175);
P(mind, 2);
P(sev, 0);
P(dq, .5);
P(dispute, 1);
P(amin, .003);
P(skm, 1200);
vector<float> dis(n), pl(n), lag(n);
vector<float> bel(T), ag(T);
float N = 0, E = 0;
for (int i = 0; i < n; i++)
  if (standing[i] > 0) {
    N++;
    if (ok[i]) {
      bel[town[i]]++;
      continue;
    }
    vector<float> x, y;
    int fast = 0;
    for (auto& e : in[i])
      if (e.heard && ok[e.w]) {
        if (e.km > skm) x.push_back(e.t / typical(e.km));
        if (e.km > skm) fast += e.t < e.km / 102;
      }
    if (x.size() < 3) continue;
    sort(x.begin(), x.end());
    pl[i] = x[int(x.size() * dq)];
    // near lag: how slow its believed neighbours find it, against the 1000 km floor
    float f = 0, w = 0;
    for (auto& e : in[i])
      if (e.heard && ok[e.w] && e.km < 400) {
        float v = WT[(e.d * B) * A + B / 2];
        w += v;
        f += v * (e.t - line[e.w] < fastest(1000) + sev + typical(e.km) * .3f);
      }
    lag[i] = w > 0 ? f / w : 1;
    dis[i] = lag[i] < dscore && pl[i] < plaus && fast <= fastq * x.size();
    ag[town[i]] += dis[i];
    E += dis[i];
  }
vector<array<float, 3>> dbg(T);
if (dispute)
  for (int c = 0; c < T; c++)
    if (bel[c] > 0) {
      float F[A] = {}, G[A] = {};
      for (int u = 0; u < T; u++)
        if (bel[u] + ag[u] > 0) {
          const float* w = &WT[(db(km(tp[c], tp[u])) * B + bearing(tp[c], tp[u])) * A];
          for (int a = 0; a < A; a++) {
            float v = cl(sqrtf(w[a]) / conew);
            F[a] += v * bel[u];
            G[a] += v * ag[u];
          }
        }
      float best = -1;
      for (int a = 0; a < A; a++) {
        float e = (E - G[a]) / (N - F[a] + 1), f = F[a] / N;
        if (f - G[a] / N > budget - e) continue;
        float need = max(mind, F[a] * max(amin, min(cap_ratio, (a0 + kk * e) * cl((g1 - f) / (g1 - g0))))),
              r = G[a] / need;
        if (r > best) best = r, dbg[c] = {F[a], G[a], r};
      }
    }
for (int i = 0; i < n; i++) {
  contested[i] = dbg[town[i]][2] >= 1;
}
