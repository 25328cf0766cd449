// Lost: refuse small groups that witnesses on the far side find slow.
P(dscore, .2);
P(plaus, 1.15);
P(a0, .15);
P(kk, 5);
P(cap_ratio, .5);
P(g0, .06);
P(g1, .12);
P(budget, .17);
P(mind, 2);
P(dispute, 1);
P(amin, .004);
P(slowx, 1.6);
P(slow0, 16);
P(beyond, 10);
P(odoubt, .05);
P(oaccept, .5);
P(purity, .8);
P(rounds, 3);
P(K, 0);
P(alarm0, .015);
P(alarm1, .04);
P(ckm, 1000);
P(e0, .006);
if (dispute) {
  vector<float> bel(T);
  float N = 0, caught = 0;
  vector<char> b(n);
  for (int i = 0; i < n; i++)
    if (standing[i] > 0) {
      N++;
      bel[town[i]] += b[i] = ok[i] && may[i] > 0;
      caught += score[i] < dscore && weight[i] > .3;
    }
  vector<int> wilds;
  for (int i = 0; i < n; i++)
    if (standing[i] > 0 && may[i] == 0) wilds.push_back(i);
  struct Ob {
    int i;
    float rho, mass, crowd;
  };
  vector<Ob> obs;
  for (int i = 0; i < n; i++)
    if (may[i] > 0 && score[i] < dscore && rep[i]) {
      vector<Edge*> es;
      int fast = 0;
      for (auto& e : in[i])
        if (b[e.w]) {
          es.push_back(&e);
          fast += max(e.t, e.rev) < e.km / 102 - 1;
        }
      int s = 0, best = 0, at = 0, k = 0;
      for (auto* e : es) {
        s += e->rev - line[e->w] > max(slow0, slowx * typical(e->km)) ? 1 : -1;
        k++;
        if (s > best) best = s, at = k;
      }
      if (fast >= 2 || !at || best < (2 * purity - 1) * at) continue;
      int q = 0, c = 0;
      for (int j = at; j < (int)es.size() && c < beyond; j++)
        if (es[j]->heard) c++, q += es[j]->t - line[es[j]->w] < plaus * typical(es[j]->km);
      if (2 * q < c || !c) continue;
      float rho = es[at - 1]->km + 50, mass = 0, crowd = 0;
      for (int u = 0; u < T; u++)
        if (float k = km(pt[i], tp[u]); k < rho) mass += bel[u], crowd += bel[u] * (k < ckm);
      obs.push_back({i, rho, mass, crowd});
      dbg[i][2] = rho;
      dbg[i][3] = mass;
    }
  vector<float> heat(T);
  if (par("v", 0)) printf("obs %zu caught %.0f\n", obs.size(), (float)wilds.size());
  for (auto& o : obs) {
    float e = 0;
    for (auto& x : obs) e += km(pt[o.i], pt[x.i]) > o.rho + 500;
    for (int x : wilds) e += km(pt[o.i], pt[x]) > o.rho + 500;
    e = max(0.f, e / N - e0);
    float f = o.mass / N;
    if (f + e > budget) continue;
    float need = max(mind, o.mass * min(cap_ratio, amin + kk * e + a0 * cl((g1 - o.crowd / N) / (g1 - g0))));
    for (int u = 0; u < T; u++)
      if (km(pt[o.i], tp[u]) < o.rho) heat[u] += 1 / need;
  }
  vector<char> sus(n);
  vector<float> t0 = trust;
  for (int i = 0; i < n; i++) {
    dbg[i][0] = heat[town[i]];
    if (heat[town[i]] >= 1 && ok[i]) sus[i] = contested[i] = 1, trust[i] = 0;
  }
  for (auto& o : obs)
    if (heat[town[o.i]] >= 1) trust[o.i] = 1;
  for (int r = 0; r < rounds; r++) {
    vector<int> bal(T);
    for (int i = 0; i < n; i++)
      if (contested[i] && standing[i] > 0) bal[town[i]] += vote(i, odoubt) >= oaccept ? 1 : -1;
    for (int i = 0; i < n; i++)
      if (contested[i] && bal[town[i]] > 0) contested[i] = sus[i] = 0, trust[i] = t0[i];
  }
  for (auto& o : obs) trust[o.i] = t0[o.i];
  for (int i = 0; i < n; i++)
    if (ok[i] && !sus[i] && vote(i, doubt) < accept - .1f) contested[i] = 1;
  fill(bel.begin(), bel.end(), 0);
  for (int i = 0; i < n; i++)
    if (standing[i] > 0) bel[town[i]] += b[i] && !contested[i], caught += contested[i];
  P(fmid, .5);
  P(fgain, 600);
  P(fmax, 3000);
  P(fprior, 2);
  P(K2, 0);
  P(fthr, .6);
  P(fkm, 120);
  static vector<float> FT(ND * B * B), FW(ND * B * B);
  for (int d = 0; d < ND; d++) {
    float k = d * d / 4.f;
    for (int a = 0; a < B; a++) {
      float x = 6371 * acosf(min(1.f, max(-1.f, cosf(k / 6371) * cosf(1100.f / 6371) +
                                                    sinf(k / 6371) * sinf(1100.f / 6371) * cosf(a * 2 * M_PI / B))));
      for (int b = 0; b < B; b++) {
        int j = (d * B + b) * B + ((a + b) & (B - 1));
        FT[j] = typical(k) + fmid * (typical(x) - typical(k));
        FW[j] = x - k > fgain && k < fmax && k > fkm;
      }
    }
  }
  vector<float> fs(n);
  for (int i = 0; i < n; i++)
    if (ok[i]) {
      float F[B] = {}, W[B] = {};
      for (auto& e : in[i])
        if (e.heard) tc[town[e.w]] += trust[e.w];
      for (auto& e : in[i])
        if (e.heard && trust[e.w] > 0) {
          int j = (e.d * B + e.b) * B;
          float v = trust[e.w] / sqrtf(max(1.f, tc[town[e.w]]));
          for (int a = 0; a < B; a++)
            W[a] += v * FW[j + a], F[a] += v * FW[j + a] * (e.t - line[e.w] - line[i] > FT[j + a]);
        }
      for (auto& e : in[i]) tc[town[e.w]] = 0;
      for (int a = 0; a < B; a++) fs[i] = max(fs[i], F[a] / (W[a] + fprior));
      dbg[i][2] = fs[i];
    }
  float need = K * cl((caught / N - alarm0) / (alarm1 - alarm0));
  vector<float> back(T, 1e9);
  for (int c = 0; c < T; c++) {
    float F[A] = {};
    for (int u = 0; u < T; u++)
      if (bel[u] > 0) {
        const float* w = &WT[(db(km(tp[c], tp[u])) * B + bearing(tp[c], tp[u])) * A];
        for (int a = 0; a < A; a++) F[a] += cl(sqrtf(w[a]) / .15f) * bel[u];
      }
    back[c] = *min_element(F, F + A);
  }
  for (int i = 0; i < n; i++) {
    dbg[i][1] = back[town[i]];
    if (back[town[i]] < need || (back[town[i]] < K2 * cl((caught / N - alarm0) / (alarm1 - alarm0)) && fs[i] > fthr))
      contested[i] = 1;
  }
}
