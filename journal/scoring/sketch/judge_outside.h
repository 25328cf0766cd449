// Lost: voices from a likelihood of witnesses in other towns, with guilt for backing a liar.
// out: n x 8: status(1 verified, 0 not, 2 contested), score, trust, line, ...
void judge(int m, const int* from, const int* to, const double* rtt, float* out) {
  P(off, 3);
  P(gapfull, 2);
  P(wpow, 2);
  P(ramp, .1);
  P(bar, 0);
  P(typ, 1);
  P(doubt, .02);
  P(vcrowd, .5);
  P(passes, 4);
  P(lo, .3);
  P(hi, .7);
  P(accept, .4);
  P(linecap, 8);
  P(lineq, .5);
  P(linew, 0);
  P(rampmin, .1);
  P(memory, .0);
  P(gap0, 0);
  P(scrowd, 0);
  P(keep, 0);
  P(linek, 2);
  const float rings[R] = {1000, 1500, 2500, 4500, 8000};
  auto L = [&](float t) { return logf(t + off); };
  P(opasses, 0);
  P(okm, 120);
  P(sigma, .3);
  P(oclip, 1);
  P(kappa, 1);
  P(omid, .4);
  P(pmin, .05);
  P(ocrowd, .5);
  P(guilt, 0);
  P(gprior, .1);
  P(gkm, 0);
  P(obias, 0);
  static vector<float> MID(ND * B * A), DL(ND * B * A), FL(ND * B * A), WT(ND * B * A), SL(ND * B * A);
  for (int d = 0; d < ND; d++) {
    float k = d * d / 4.f, ty = L(typical(k) * typ + fastest(k) * (1 - typ));
    for (int r = 0; r < R; r++)
      for (int a = 0; a < B; a++) {
        float x =
            6371 * acosf(min(1.f, max(-1.f, cosf(k / 6371) * cosf(rings[r] / 6371) +
                                                sinf(k / 6371) * sinf(rings[r] / 6371) * cosf(a * 2 * M_PI / B))));
        float f = L(fastest(x) + bar * (typical(x) - fastest(x))), gap = f - ty,
              w = powf(cl((gap + gap0) / gapfull), wpow), s = 1 / max(gap * ramp, rampmin);
        for (int b = 0; b < B; b++) {
          int j = (d * B + b) * A + r * B + ((a + b) & (B - 1));
          float D = max(0.f, L(typical(x)) - ty);
          MID[j] = ty + D * omid;
          DL[j] = D / sigma / sigma;
          FL[j] = f;
          WT[j] = w;
          SL[j] = s;
        }
      }
  }
  in.assign(n, {});
  vector<char> rep(n);
  for (int i = 0; i < m; i++) rep[from[i]] = 1;
  for (auto [a, b] : pairs) {
    float k = km(pt[a], pt[b]);
    in[a].push_back({b, 5000, k, 5000, db(k), bearing(pt[a], pt[b]), (bool)rep[b], 0});
    in[b].push_back({a, 5000, k, 5000, db(k), bearing(pt[b], pt[a]), (bool)rep[a], 0});
  }
  for (auto& v : in) sort(v.begin(), v.end(), [](auto& a, auto& b) { return a.w < b.w; });
  auto fe = [&](int s, int w) -> Edge& {
    return *lower_bound(in[s].begin(), in[s].end(), w, [](auto& a, int w) { return a.w < w; });
  };
  for (int i = 0; i < m; i++) fe(to[i], from[i]).t = rtt[i], fe(from[i], to[i]).rev = rtt[i];
  vector<float> line(n), trust(standing), score(n), weight(n);
  for (int i = 0; i < n; i++) {
    vector<float> x;
    for (auto& e : in[i])
      x.push_back(e.rev - (fastest(e.km) * (1 - lineq) + lineq * typical(e.km) * (e.km < 300 ? 1 : 0) +
                           (e.km < 300 ? 0 : lineq * fastest(e.km))));
    if (x.size() > 8) {
      nth_element(x.begin(), x.begin() + int(linek), x.end());
      line[i] = min(linecap, max(0.f, x[int(linek)]));
    }
  }
  vector<float> tc(T), scn(n);
  vector<int> worst(n);
  vector<float> prior(n, 1), os(n), gl(n);
  auto guilts = [&](const vector<float>& bad) {
    vector<float> G(n), H(n);
    for (int i = 0; i < n; i++)
      if (bad[i] > 0)
        for (auto& e : in[i])
          if (e.heard && e.km >= gkm) {
            int j = (e.d * B + e.b) * A + worst[i];
            float w = bad[i] * sqrtf(WT[j]);
            H[e.w] += w;
            G[e.w] += w * cl(.5f + (FL[j] - L(e.t)) * SL[j]);
          }
    for (int i = 0; i < n; i++) gl[i] = G[i] / (H[i] + gprior);
  };
  for (int p = 0; p < opasses; p++) {
    for (int i = 0; i < n; i++) {
      float S[A] = {};
      for (auto& e : in[i])
        if (e.heard) tc[town[e.w]] += trust[e.w];
      for (auto& e : in[i]) {
        if (!e.heard || trust[e.w] <= 0 || e.km < okm) continue;
        float v = trust[e.w] * powf(max(1.f, tc[town[e.w]]), -ocrowd), t = L(max(0.f, e.t - line[e.w]));
        int j = (e.d * B + e.b) * A;
        const float *f = &MID[j], *s = &DL[j];
        for (int a = 0; a < A; a++) S[a] += v * max(-oclip, min(oclip, (f[a] - t) * s[a]));
      }
      for (auto& e : in[i]) tc[town[e.w]] = 0;
      worst[i] = min_element(S, S + A) - S;
      os[i] = S[worst[i]];
    }
    if (guilt > 0) {
      vector<float> bad(n);
      for (int i = 0; i < n; i++) bad[i] = cl(-os[i] / 4 - .25f);
      guilts(bad);
    }
    for (int i = 0; i < n; i++) {
      prior[i] = max(pmin, cl(2 / (1 + expf(-kappa * os[i] + guilt * gl[i] - obias))));
      trust[i] = standing[i] * prior[i];
    }
  }
  for (int p = 0; p < passes; p++) {
    for (int i = 0; i < n; i++) {
      float F[A] = {}, W[A] = {};
      for (auto& e : in[i])
        if (e.heard) tc[town[e.w]] += trust[e.w], scn[site[e.w]] += trust[e.w];
      for (auto& e : in[i]) {
        e.voice = 0;
        if (!e.heard || trust[e.w] <= 0) continue;
        float v = e.voice = trust[e.w] * powf(max(1.f, tc[town[e.w]]), -vcrowd) *
                            powf(max(1.f, scn[site[e.w]]), -scrowd) / (1 + linew * line[e.w]),
              t = L(max(0.f, e.t - line[e.w]));
        int j = (e.d * B + e.b) * A;
        const float *f = &FL[j], *w = &WT[j], *s = &SL[j];
        for (int a = 0; a < A; a++) {
          float x = v * w[a];
          W[a] += x;
          F[a] += x * cl(.5f + (f[a] - t) * s[a]);
        }
      }
      for (auto& e : in[i]) tc[town[e.w]] = scn[site[e.w]] = 0;
      float s = 2;
      for (int a = 0; a < A; a++) {
        float x = F[a] / (W[a] + doubt);
        if (x < s) s = x, worst[i] = a;
      }
      score[i] = s;
      weight[i] = W[worst[i]];
    }
    for (int i = 0; i < n; i++) {
      float x = cl((score[i] - lo) / (hi - lo));
      trust[i] = standing[i] * x * prior[i];
      if (keep > 0 && p == 0) trust[i] = standing[i] * cl(score[i] / hi);
    }
  }
  vector<char> ok(n), contested(n);
  for (int i = 0; i < n; i++) {
    pooled[i] = pooled[i] < 0 ? score[i] : pooled[i] * memory + score[i] * (1 - memory);
    ok[i] = pooled[i] >= accept && score[i] >= accept - .1f;
  }
#include "dispute.h"
  for (int i = 0; i < n; i++) {
    bool v = ok[i] && !contested[i];
    streak[i] = v ? streak[i] + 1 : 0;
    if (streak[i] >= 3) standing[i] = 1;
    float* o = out + 8 * i;
    o[0] = v ? 1 : contested[i] && ok[i] ? 2 : 0;
    o[1] = score[i];
    o[2] = weight[i];
    o[3] = line[i];
    o[4] = dbg[town[i]][0];
    o[5] = dbg[town[i]][1];
    o[6] = dis[i];
    o[7] = pl[i];
  }
  epoch++;
}
