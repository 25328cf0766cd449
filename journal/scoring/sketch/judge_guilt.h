// Lost: a witness's odds of colluding, from whom it backs and exposes.
void judge(int m, const int* from, const int* to, const double* rtt, float* out) {
  P(off, 3);
  P(gapfull, 2);
  P(wpow, 2);
  P(ramp, .1);
  P(bar, 0);
  P(typ, 1);
  P(doubt, .01);
  P(vcrowd, .25);
  P(scrowd, .3);
  P(passes, 4);
  P(lo, .3);
  P(hi, .7);
  P(accept, .4);
  P(linecap, 8);
  P(lineq, .5);
  P(rampmin, .1);
  P(memory, .0);
  P(gap0, 0);
  P(linek, 2);
  P(wild, 2);
  const float rings[R] = {1000, 1500, 2500, 4500, 8000};
  auto L = [&](float t) { return logf(t + off); };
  static vector<float> FL(ND * B * A), WT(ND * B * A), SL(ND * B * A);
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
          FL[j] = f;
          WT[j] = w;
          SL[j] = s;
        }
      }
  }
  in.assign(n, {});
  vector<char> rep(n);
  for (int i = 0; i < m; i++) rep[from[i]] = 1;
  for (size_t j = 0; j < pairs.size(); j++) {
    auto [a, b] = pairs[j];
    float k = km(pt[a], pt[b]);
    in[a].push_back({b, 5000, k, 5000, db(k), bearing(pt[a], pt[b]), (bool)rep[b], 0, (bool)strange[j]});
    in[b].push_back({a, 5000, k, 5000, db(k), bearing(pt[b], pt[a]), (bool)rep[a], 0, (bool)strange[j]});
  }
  for (auto& v : in) sort(v.begin(), v.end(), [](auto& a, auto& b) { return a.w < b.w; });
  auto fe = [&](int s, int w) -> Edge& {
    return *lower_bound(in[s].begin(), in[s].end(), w, [](auto& a, int w) { return a.w < w; });
  };
  for (int i = 0; i < m; i++) fe(to[i], from[i]).t = rtt[i], fe(from[i], to[i]).rev = rtt[i];
  for (auto& v : in) sort(v.begin(), v.end(), [](auto& a, auto& b) { return a.km < b.km; });
  vector<float> line(n), may(standing), trust, score(n), weight(n);
  for (int i = 0; i < n; i++) {
    vector<float> x;
    int s = 0, k = 0;
    for (auto& e : in[i]) {
      x.push_back(e.rev - (e.km < 300 ? fastest(e.km) * (1 - lineq) + lineq * typical(e.km) : fastest(e.km)));
      if (e.stranger && e.heard) s++, k += max(e.t, rep[i] ? e.rev : 0) > wild * typical(e.km) + 20;
    }
    if (2 * k > s) may[i] = 0;
    if (x.size() > 8) {
      nth_element(x.begin(), x.begin() + int(linek), x.end());
      line[i] = min(linecap, max(0.f, x[int(linek)]));
    }
  }
  trust = may;
  vector<float> tc(T), scn(n);
  vector<int> worst(n);
  auto vote = [&](int i, float doubt) {
    float F[A] = {}, W[A] = {};
    for (auto& e : in[i])
      if (e.heard) tc[town[e.w]] += trust[e.w], scn[site[e.w]] += trust[e.w];
    for (auto& e : in[i]) {
      e.voice = 0;
      if (!e.heard || trust[e.w] <= 0) continue;
      float v = e.voice = trust[e.w] * powf(max(1.f, tc[town[e.w]]), -vcrowd) * powf(max(1.f, scn[site[e.w]]), -scrowd),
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
    weight[i] = W[worst[i]];
    return s;
  };
  P(guilt, 0);
  P(gkm, 0);
  P(gfirm, .25);
  P(gp, 2);
  P(gmin, .05);
  P(gmax, 1200);
  P(pc, .8);
  P(gown, 1);
  P(glag, 6);
  vector<float> gl(n);
  for (int p = 0; p < passes; p++) {
    for (int i = 0; i < n; i++) score[i] = vote(i, doubt);
    for (int i = 0; i < n; i++) trust[i] = may[i] * cl((score[i] - lo) / (hi - lo));
    if (guilt > 0) {
      fill(gl.begin(), gl.end(), 0);
      for (int y = 0; y < n; y++)
        if (score[y] < gfirm && weight[y] > .3 && standing[y] > 0) {
          for (auto& e : in[y])
            if (e.heard && e.km < gmax && e.km >= gkm) {
              float ph = .06f + .4f * cl(e.km / 800), ty = typical(e.km), u = town[y] == town[e.w] ? gown : 1;
              if (e.t < ty + 1)
                gl[e.w] += u * logf(pc / ph);
              else if (e.t - line[e.w] > ty + glag)
                gl[e.w] += u * logf((1 - pc) / (1 - ph));
            }
        }
      for (int i = 0; i < n; i++) trust[i] *= max(gmin, 1 / (1 + expf(guilt * gl[i] - gp)));
    }
  }
  vector<char> ok(n), contested(n);
  vector<array<float, 4>> dbg(n);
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
    copy_n(dbg[i].begin(), 4, o + 4);
    o[7] = gl[i];
  }
  epoch++;
}
