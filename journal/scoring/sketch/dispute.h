// Disputes by discs, just before the port.
P(dscore, .3);
P(plaus, 1.15);
P(a0, .12);
P(kk, 4);
P(cap_ratio, 1);
P(g0, .06);
P(g1, .12);
P(budget, .17);
P(mind, 2);
P(dispute, 1);
P(amin, .003);
P(slowx, 1.6);
P(slow0, 16);
P(beyond, 10);
P(odoubt, .05);
P(oaccept, .5);
P(purity, .8);
P(rounds, 3);
P(K, 4);
P(K0, 3);
P(ckm, 1000);
P(e0, .006);
P(sevk, .3);
P(sev0, 30);
P(Kmax, 80);
P(bw, .15);
P(big, 0);
P(ovoice, 0);
P(K1, 6);
if (dispute) {
  vector<float> bel(T), tobj(T);
  float N = 0;
  vector<char> b(n);
  vector<int> wilds;
  for (int i = 0; i < n; i++)
    if (standing[i] > 0) {
      N++;
      bel[town[i]] += b[i] = ok[i] && may[i] > 0;
      if (may[i] == 0) wilds.push_back(i);
    }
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
      vector<float> lag;
      for (int j = 0; j < at; j++) lag.push_back(es[j]->rev - typical(es[j]->km));
      sort(lag.begin(), lag.end());
      float allow = sevk * max(0.f, min(200.f, lag[at / 2]) - sev0);
      int q = 0, c = 0;
      for (int j = at; j < (int)es.size() && c < beyond; j++)
        if (es[j]->heard) c++, q += es[j]->t - line[es[j]->w] < plaus * typical(es[j]->km) + allow;
      if (2 * q < c || !c) continue;
      float rho = es[at - 1]->km + 50, mass = 0, crowd = 0;
      for (int u = 0; u < T; u++)
        if (float k = km(pt[i], tp[u]); k < rho) mass += bel[u], crowd += bel[u] * (k < ckm);
      obs.push_back({i, rho, mass, crowd});
      tobj[town[i]]++;
      dbg[i][2] = rho;
      dbg[i][3] = mass;
    }
  vector<float> heat(T);
  for (auto& o : obs) {
    float e = 0;
    for (auto& x : obs) e += km(pt[o.i], pt[x.i]) > o.rho + 500;
    for (int x : wilds) e += km(pt[o.i], pt[x]) > o.rho + 500;
    e = max(0.f, e / N - e0);
    float f = o.mass / N;
    if (f + e > budget) continue;
    float need = max(mind, o.mass * min(cap_ratio + big * f, amin + kk * e + a0 * cl((g1 - o.crowd / N) / (g1 - g0))));
    for (int u = 0; u < T; u++)
      if (km(pt[o.i], tp[u]) < o.rho) heat[u] += 1 / need;
  }
  vector<char> sus(n);
  vector<float> t0 = trust;
  {
    vector<float> ch(300), cb(300);
    for (int i = 0; i < n; i++)
      if (b[i]) cb[country[i]]++, ch[country[i]] += heat[town[i]] >= 1;
    for (int i = 0; i < n; i++) {
      dbg[i][0] = heat[town[i]];
      if ((heat[town[i]] >= 1 || ch[country[i]] > .75 * cb[country[i]]) && ok[i])
        sus[i] = contested[i] = 1, trust[i] = 0;
    }
  }
  for (auto& o : obs)
    if (heat[town[o.i]] >= 1) trust[o.i] = ovoice;
  for (int r = 0; r < rounds; r++) {
    vector<int> bal(T);
    for (int i = 0; i < n; i++)
      if (contested[i] && standing[i] > 0) bal[town[i]] += vote(i, odoubt) >= oaccept ? 1 : -1;
    for (int i = 0; i < n; i++)
      if (contested[i] && bal[town[i]] > 0) contested[i] = sus[i] = 0, trust[i] = t0[i];
  }
  for (auto& o : obs) trust[o.i] = t0[o.i];
  vector<char> cc(300);
  int disputes = 0;
  {
    vector<float> ch(300), cb(300);
    for (int i = 0; i < n; i++)
      if (b[i]) cb[country[i]]++, ch[country[i]] += contested[i];
    for (int c = 0; c < 300; c++) disputes += ch[c] > 0 && ch[c] * 2 >= cb[c];
  }
  for (int i = 0; i < n; i++)
    if (ok[i] && !sus[i] && vote(i, doubt) < accept - .1f) contested[i] = 1;
  fill(bel.begin(), bel.end(), 0);
  for (int i = 0; i < n; i++)
    if (standing[i] > 0) bel[town[i]] += b[i] && !contested[i];
  if (par("v", 0)) printf("obs %zu wild %zu disputes %d\n", obs.size(), wilds.size(), disputes);
  float need = min(Kmax, K * max(0.f, disputes - K0) + K1 * (obs.size() + wilds.size() > .02 * N));
  vector<float> back(T, 1e9);
  for (int c = 0; c < T; c++) {
    float F[A] = {};
    for (int u = 0; u < T; u++)
      if (bel[u] > 0) {
        const float* w = &WT[(db(km(tp[c], tp[u])) * B + bearing(tp[c], tp[u])) * A];
        for (int a = 0; a < A; a++) F[a] += cl(sqrtf(w[a]) / bw) * bel[u];
      }
    back[c] = *min_element(F, F + A);
  }
  for (int i = 0; i < n; i++) {
    dbg[i][1] = back[town[i]];
    if (back[town[i]] < need) contested[i] = 1;
  }
}
