// The floating-point sketch behind src/audit. It includes judge.h, which includes dispute.h; the other headers stood in
// for them.
#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <map>
#include <numeric>
#include <random>
#include <string>
#include <vector>
using namespace std;
static map<string, double> PAR;
static double par(const char* k, double d) {
  auto i = PAR.find(k);
  return i == PAR.end() ? d : i->second;
}
#define P(name, def) const float name = par(#name, def)
static const float MK[] = {0,    20,   80,   180,  320,  500,   720,   1000, 1450,
                           2100, 3000, 4200, 6200, 8000, 10000, 15000, 20100};
static const float MF[] = {0.3, 0.4, 1.5, 2.9, 5.3, 8.2, 12, 16.2, 23.1, 31.3, 38.7, 57.2, 73.6, 98.2, 139, 168, 200};
static const float MT[] = {1.1, 1.5, 3.7, 7.5, 10.2, 14.9, 19.8, 26.2, 34.9, 47.2, 68.3, 94.1, 101, 141, 192, 254, 280};
static float ip(const float* y, float k) {
  int i = 0;
  while (i < 15 && MK[i + 1] < k) i++;
  return y[i] + (y[i + 1] - y[i]) * (k - MK[i]) / (MK[i + 1] - MK[i]);
}
static float fastest(float k) { return ip(MF, k); }
static float typical(float k) { return ip(MT, k); }
static inline float cl(float x) { return min(1.f, max(0.f, x)); }
struct V {
  float x, y, z;
};
static inline float dot(V a, V b) { return a.x * b.x + a.y * b.y + a.z * b.z; }
struct Pt {
  V u, e, n;
};
static Pt mk(double la, double lo) {
  la *= M_PI / 180;
  lo *= M_PI / 180;
  return {{float(cos(la) * cos(lo)), float(cos(la) * sin(lo)), float(sin(la))},
          {float(-sin(lo)), float(cos(lo)), 0},
          {float(-sin(la) * cos(lo)), float(-sin(la) * sin(lo)), float(cos(la))}};
}
static inline float km(const Pt& a, const Pt& b) {
  V d{a.u.x - b.u.x, a.u.y - b.u.y, a.u.z - b.u.z};
  return 12742 * asinf(min(1.f, sqrtf(dot(d, d)) / 2));
}
constexpr int B = 16, R = 5, A = B * R, ND = 288;
static inline int bearing(const Pt& a, const Pt& b) {
  return int(lroundf(atan2f(dot(a.e, b.u), dot(a.n, b.u)) * (B / 2 / M_PI))) & (B - 1);
}
static inline int db(float k) { return int(sqrtf(k) * 2 + .5f); }
struct Edge {
  int w;
  float t, km, rev;
  int d, b;
  bool heard;
  float voice;
  bool stranger;
};
struct Audit {
  int n = 0, epoch = 0;
  vector<Pt> pt;
  vector<array<double, 2>> claim;
  vector<int> town, site, country;
  vector<Pt> tp;
  int T = 0;
  vector<float> standing, pooled;
  vector<int> streak, age;
  vector<char> was_contested;
  vector<array<int, 2>> pairs;
  vector<char> strange;
  vector<vector<Edge>> in;
  void roster(int m, const double* c) {
    bool first = n == 0;
    n = m;
    pt.resize(n);
    claim.resize(n, {999, 999});
    standing.resize(n);
    streak.resize(n);
    age.resize(n);
    pooled.resize(n);
    was_contested.resize(n);
    for (int i = 0; i < n; i++) {
      array<double, 2> k{c[2 * i], c[2 * i + 1]};
      if (k != claim[i]) {
        standing[i] = first;
        streak[i] = age[i] = 0;
        pooled[i] = -1;
        was_contested[i] = 0;
      }
      claim[i] = k;
      pt[i] = mk(round(k[0] * 10) / 10, round(k[1] * 10) / 10);
    }
    map<array<long, 2>, int> s;
    site.resize(n);
    vector<int> cnt, rep;
    for (int i = 0; i < n; i++) {
      auto [it, nw] = s.try_emplace({lround(claim[i][0] * 10), lround(claim[i][1] * 10)}, s.size());
      if (nw) cnt.push_back(0), rep.push_back(i);
      site[i] = it->second;
      cnt[site[i]] += standing[i] > 0;
    }
    vector<int> o(cnt.size()), st(cnt.size());
    iota(o.begin(), o.end(), 0);
    stable_sort(o.begin(), o.end(), [&](int a, int b) { return cnt[a] > cnt[b]; });
    P(town_km, 50);
    tp.clear();
    for (int x : o) {
      int f = -1;
      for (int t = 0; t < (int)tp.size() && f < 0; t++)
        if (km(tp[t], pt[rep[x]]) < town_km) f = t;
      if (f < 0) f = tp.size(), tp.push_back(pt[rep[x]]);
      st[x] = f;
    }
    T = tp.size();
    town.resize(n);
    for (int i = 0; i < n; i++) town[i] = st[site[i]];
  }
  void schedule(uint64_t seed) {
    mt19937_64 g(seed);
    auto U = [&] { return (g() >> 11) * 0x1p-53; };
    P(crowd, .5);
    P(site_crowd, 0);
    P(cap, 160);
    P(q0, 11);
    P(q1, 10);
    P(q2, 8);
    P(q3, 5);
    P(q4, 3);
    P(q5, 1);
    P(strangers, 6);
    P(new_cap, 150);
    const float edges[] = {100, 300, 600, 1200, 2500, 21000};
    int q[] = {int(q0), int(q1), int(q2), int(q3), int(q4), int(q5)};
    vector<vector<int>> mem(T), all(T);
    vector<int> wit;
    vector<int> sc(n);
    for (int i = 0; i < n; i++) {
      all[town[i]].push_back(i);
      if (standing[i] > 0) mem[town[i]].push_back(i), wit.push_back(i), sc[site[i]]++;
    }
    vector<vector<float>> mcum(T);
    for (int t = 0; t < T; t++) {
      float s = 0;
      for (int i : mem[t]) mcum[t].push_back(s += powf(sc[site[i]], -site_crowd));
    }
    P(dens, 0);
    vector<float> dn(T);
    for (int t = 0; t < T; t++)
      for (int u = 0; u < T; u++)
        if (u == t || km(tp[t], tp[u]) < dens) dn[t] += mem[u].size();
    vector<vector<int>> picks(n);
    vector<int> mark(n, -1);
    for (int t = 0; t < T; t++) {
      vector<int> ts[6];
      vector<float> cum[6];
      int pool[6] = {};
      for (int u = 0; u < T; u++)
        if (mem[u].size()) {
          float k = km(tp[t], tp[u]);
          int r = 0;
          while (k >= edges[r]) r++;
          ts[r].push_back(u);
          cum[r].push_back((cum[r].size() ? cum[r].back() : 0) + mem[u].size() * powf(dn[u], -crowd));
          pool[r] += mem[u].size();
        }
      for (int i : all[t]) {
        mark[i] = i;
        int want = 0;
        auto add = [&](int w) {
          if (mark[w] == i) return false;
          mark[w] = i;
          picks[i].push_back(w);
          return true;
        };
        for (int r = 0; r < 6; r++) {
          want += q[r];
          if (pool[r] <= want) {
            for (int u : ts[r])
              for (int w : mem[u]) want -= add(w);
            continue;
          }
          for (int tries = want * 8; want && tries--;) {
            int u = ts[r][min<size_t>(cum[r].size() - 1,
                                      lower_bound(cum[r].begin(), cum[r].end(), U() * cum[r].back()) - cum[r].begin())];
            want -= add(mem[u][min<size_t>(
                mem[u].size() - 1,
                lower_bound(mcum[u].begin(), mcum[u].end(), U() * mcum[u].back()) - mcum[u].begin())]);
          }
        }
        for (int k = 0; k < strangers && wit.size(); k++) add(wit[g() % wit.size()]);
      }
    }
    vector<int> o(n);
    iota(o.begin(), o.end(), 0);
    shuffle(o.begin(), o.end(), g);
    vector<vector<int>> adj(n);
    pairs.clear();
    strange.clear();
    bool st = false;
    auto link = [&](int a, int b, int c) {
      if ((int)adj[a].size() >= cap || (int)adj[b].size() >= c || find(adj[a].begin(), adj[a].end(), b) != adj[a].end())
        return;
      adj[a].push_back(b);
      adj[b].push_back(a);
      pairs.push_back({a, b});
      strange.push_back(st);
    };
    for (int k = 0; k < 64; k++)
      for (int i : o)
        if (standing[i] > 0 && k < (int)picks[i].size()) {
          int m = picks[i].size(), s = strangers;
          int j = k < s ? m - 1 - k : k - s;
          st = k < s;
          link(i, picks[i][j], cap - 30);
        }
    st = false;
    for (int i : o)
      if (standing[i] == 0)
        for (int w : picks[i]) link(i, w, cap);
  }
#include "judge.h"
};
extern "C" {
void set_par(const char* k, double v) { PAR[k] = v; }
void clear_par() { PAR.clear(); }
Audit* make() { return new Audit; }
void drop(Audit* a) { delete a; }
int schedule(Audit* a, int n, const double* c, const int* cc, uint64_t seed, int* out) {
  a->roster(n, c);
  a->country.assign(cc, cc + n);
  a->schedule(seed);
  memcpy(out, a->pairs.data(), a->pairs.size() * 8);
  return a->pairs.size();
}
void judge(Audit* a, int m, const int* f, const int* t, const double* r, float* out) { a->judge(m, f, t, r, out); }
}
