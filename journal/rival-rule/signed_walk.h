// Dropped: a signed walk that sorts all relays into two sides. Members of Audit, in rival.cc.
// The share of strangers that find a relay much slower than its claim allows.
Floats slow_to_strangers() const {
  Floats share(n);
  const float bar = tuned("slow", 0.6);
  for (int i = 0; i < n; ++i) {
    float slow = 0, all = 1;
    for (const Edge& e : edges[i])
      if (e.stranger && memory[e.witness].standing) {
        all += 1;
        slow += ramp(scaled(e.ms - line_ms[e.witness]) - typical.log[e.km], bar - .15F, bar + .15F);
      }
    share[i] = slow / all;
  }
  return share;
}

void judge(float* out) {
  auto put = [&](int column, const Floats& v) {
    for (int i = 0; i < n; ++i) out[i * kDebug + column] = v[i];
  };
  const float budget = 0.15F * n, doubt = tuned("doubt", 0.03);
  Floats slow = slow_to_strangers(), voice(n), trust(n), anchor(n), guilt(n);
  for (int i = 0; i < n; ++i) voice[i] = memory[i].standing * ramp(slow[i], 0.7, 0.45);
  const float tlo = tuned("tlo", .35), thi = tuned("thi", .75), eps = 1, pp = tuned("pp", .5), mu = tuned("mu", 1),
              gain = tuned("gain", 1.5), wd = tuned("wd", .05), mid = tuned("mid", .5), foe = tuned("foe", 1),
              pmid = tuned("pmid", .5);
  Floats crowd = around(voice, 300), belief(n, 1), weight(n), convicted(n), perjury(n), side(n), seed(n);
  std::vector<Tally> votes;
  const int waves = tuned("waves", 20);
  float solid = *std::ranges::max_element(crowd) / 2;
  const float shrink = std::pow(tuned("solid", 100) / solid, 1.F / waves);
  std::array<float, 256> power;
  for (int w = 0; w < 256; ++w) power[w] = std::pow(w / 255.F, pp);
  const float sw = tuned("seed", .3);
  for (int round = 0; round < waves; ++round, solid *= shrink) {
    for (int i = 0; i < n; ++i)
      weight[i] = voice[i] * std::clamp(side[i] + sw * ramp(crowd[site[i]], solid / 2, solid), 0.F, 1.F);
    votes = tally(weight);
    Floats backed(n), asked(n), own(n), all(n);
    for (int i = 0; i < n; ++i) {
      int worst = 0;
      float least = 9;
      for (int k = 0; k < kSectors; ++k) {
        float r = (votes[i].proof[k] - mid * votes[i].all[k]) / (votes[i].all[k] + wd);
        if (r < least) {
          least = r;
          worst = k;
        }
      }
      all[i] = votes[i].all[worst];
      own[i] = 2 * (votes[i].proof[worst] - mid * all[i]);
      float share = memory[i].standing * std::max(0.F, -side[i]);
      if (share > 0)
        for (const Edge& e : edges[i])
          if (e.weight[worst]) {
            float w = mu * share * power[e.weight[worst]];
            asked[e.witness] += w;
            backed[e.witness] += w * e.proof[worst] / e.weight[worst];
          }
    }
    for (int i = 0; i < n; ++i) {
      float tell = 2 * (pmid * asked[i] - backed[i]);
      if (tell > 0) tell *= foe;
      side[i] = std::lerp(side[i], std::clamp(gain * (own[i] + tell) / (all[i] + asked[i] + wd), -1.F, 1.F), .6F);
    }
  }
  for (int i = 0; i < n; ++i) {
    convicted[i] = ramp(-side[i], tuned("clo", 0), tuned("chi", .3));
    voice[i] *= 1 - convicted[i];
  }
  put(9, side);
  auto settle = [&](const Floats& allowed) {
    for (int round = 0; round < tuned("rounds", 3); ++round) {
      for (int i = 0; i < n; ++i) weight[i] = allowed[i] * belief[i];
      votes = tally(weight);
      for (int i = 0; i < n; ++i) belief[i] = ramp(1 - votes[i].refutation(.1F), tlo, thi);
    }
  };
  if (tuned("oracle", 0))
    for (int i = 0; i < n; ++i) voice[i] *= out[i * kDebug];
  settle(voice);
  // Outcasts: slow to nearly all believed neighbours, yet where they say for everybody else.
  Floats outcast(n), believed(n), refuted(n), contested(n);
  const float olo = tuned("olo", .8), ohi = tuned("ohi", .92), oslow = tuned("oslow", .3);
  for (int i = 0; i < n; ++i) {
    float near_slow = 0, near = tuned("odoubt", .5);
    for (const Edge& e : edges[i])
      if (e.km < 600) {
        float w = voice[e.witness] * belief[e.witness] * ramp(e.km, 600, 100);
        near += w;
        near_slow += w * ramp(e.ms - line_ms[e.witness] - typical.ms[e.km], 10, 16);
      }
    refuted[i] = memory[i].standing * std::max(ramp(near_slow / near, olo, ohi), 1 - ramp(slow[i], 0.7, 0.45));
    outcast[i] = voice[i] * ramp(near_slow / near, olo, ohi) * ramp(slow[i], oslow + .15F, oslow - .15F) *
                 (1 - tuned("oconv", 0) * convicted[i]);
    believed[i] = voice[i] * belief[i];
  }
  const float all_outcast = std::reduce(outcast.begin(), outcast.end()),
              all_refuted = std::reduce(refuted.begin(), refuted.end());
  const float kappa = tuned("kappa", 3), bar = tuned("bar", 3), floor_rate = tuned("floor", .002),
              slack = tuned("slack", 1.15), per = tuned("per", 1);
  auto split = [&](float many, float few, float caught) {
    if (few < .7F || many > slack * budget - (all_refuted - caught)) return false;
    float expected = (many + few) * (floor_rate + kappa * (all_outcast - few) / (n - many - few));
    return few > expected && few * std::log(few / expected) - few + expected > bar * std::pow(many / 100, per / 2);
  };
  if (bar < 99) {
    for (int radius : {100, 600}) {
      Floats many = around(believed, radius), few = around(outcast, radius), caught = around(refuted, radius);
      for (int i = 0; i < n; ++i)
        if (split(many[site[i]], few[site[i]], caught[site[i]])) contested[i] = 1;
    }
    std::map<int, std::array<float, 3>> by_country;
    for (int i = 0; i < n; ++i) {
      auto& c = by_country[country[i]];
      c[0] += believed[i];
      c[1] += outcast[i];
      c[2] += refuted[i];
    }
    for (int i = 0; i < n; ++i) {
      auto& c = by_country[country[i]];
      if (split(c[0], c[1], c[2])) contested[i] = 1;
    }
    // A split place needs proof from outside.
    Floats allowed(n);
    for (int i = 0; i < n; ++i) {
      if (anchor[i] > tuned("exempt", .5)) contested[i] = 0;
      allowed[i] = voice[i] * (1 - contested[i]);
    }
    if (allowed != voice) settle(allowed);
  }
  Floats verified(n), support(n);
  const float keep = tuned("memory", .6), now_bar = tuned("now", .25), pooled_bar = tuned("pooled", .35),
              outside_doubt = tuned("outside", .3);
  for (int i = 0; i < n; ++i) {
    Memory& m = memory[i];
    for (int k = 0; k < kSectors; ++k) {
      m.votes.all[k] = keep * m.votes.all[k] + votes[i].all[k];
      m.votes.proof[k] = keep * m.votes.proof[k] + votes[i].proof[k];
    }
    support[i] = votes[i].support(contested[i] ? outside_doubt : doubt * eps);
    verified[i] = support[i] >= (contested[i] ? .5F : now_bar) && m.votes.support(doubt * eps) >= pooled_bar &&
                  slow[i] < tuned("implausible", .8);
    m.streak = verified[i] ? m.streak + 1 : 0;
    if (m.streak >= 3) m.standing = true;
  }
  put(0, verified);
  put(1, support);
  put(2, anchor);
  put(3, convicted);
  put(4, belief);
  put(5, outcast);
  put(6, contested);
  put(7, slow);
  put(8, refuted);
}
