// The rival rule: outcasts contest a place, and vouching for a convicted relay costs a witness its voice.
// Members of Audit, in rival.cc.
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

struct Vote {
  std::vector<Tally> tallies;
  Floats belief;
};
// Votes among the witnesses that the last round believed.
Vote settle(const Floats& voice) const {
  Vote vote{{}, Floats(n, 1)};
  Floats weight(n);
  const float low = tuned("tlo", .35), high = tuned("thi", .75);
  for (int round = 0; round < tuned("rounds", 4); ++round) {
    for (int i = 0; i < n; ++i) weight[i] = voice[i] * vote.belief[i];
    vote.tallies = tally(weight);
    for (int i = 0; i < n; ++i) vote.belief[i] = ramp(1 - vote.tallies[i].refutation(.1F), low, high);
  }
  return vote;
}

// How surely a relay is slow, by more than `excess_ms`, to nearly all of its believed neighbours.
Floats slow_to_neighbours(const Floats& believed, float excess_ms) const {
  Floats sure(n);
  const float low = tuned("olo", .7), high = tuned("ohi", .9);
  for (int i = 0; i < n; ++i) {
    float slow = 0, all = .3F;
    for (const Edge& e : edges[i])
      if (e.km < 600) {
        float w = believed[e.witness] * ramp(e.km, 600, 100);
        all += w;
        slow += w * ramp(e.ms - line_ms[e.witness] - typical.ms[e.km], .8F * excess_ms, 1.2F * excess_ms);
      }
    sure[i] = ramp(slow / all, low, high);
  }
  return sure;
}

// Whether a relay is a good host: no slower than is typical to a quarter of the believed towns in its wider region.
Floats good_host(const Floats& believed) const {
  Floats good(n, 1), in_town(places.size());
  const float excess_ms = tuned("good", 4);
  for (int i = 0; i < n; ++i) {
    float quick = tuned("gprior", .5), all = quick;
    for (const Edge& e : edges[i]) in_town[e.town] += 1;
    for (const Edge& e : edges[i])
      if (e.km > 300 && e.km < 3000) {
        float w = believed[e.witness] / in_town[e.town], excess = e.ms - line_ms[e.witness] - typical.ms[e.km];
        if (excess < 50) {
          all += w;
          quick += w * (excess < excess_ms);
        }
      }
    for (const Edge& e : edges[i]) in_town[e.town] = 0;
    good[i] = ramp(quick / all, .2, .4);
  }
  return good;
}

static float total(const Floats& v) { return std::reduce(v.begin(), v.end()); }
Floats in_country(const Floats& mass) const {
  std::map<int, float> sum;
  Floats out(n);
  for (int i = 0; i < n; ++i) sum[country[i]] += mass[i];
  for (int i = 0; i < n; ++i) out[i] = sum[country[i]];
  return out;
}
// Each relay's sum of `mass` over its area: a disc, or its country if the radius is 0.
Floats in_area(const Floats& mass, int radius) const {
  if (radius == 0) return in_country(mass);
  Floats by_site = around(mass, radius), out(n);
  for (int i = 0; i < n; ++i) out[i] = by_site[site[i]];
  return out;
}

// Marks areas with more outcasts than the rest of the network explains, if the operator can afford their majority.
void contest(const Floats& believed, const Floats& outcast, const Floats& refuted, const Floats& caught,
             const Floats& remote, float least_rate, float bar, float usual, Floats& contested) const {
  Floats remote_outcast(n), remote_all(n);
  for (int i = 0; i < n; ++i) {
    remote_outcast[i] = remote[i] * refuted[i];
    remote_all[i] = remote[i] * (believed[i] + refuted[i]);
  }
  const float all_caught = total(caught), all_outcast = total(refuted), all_remote_outcast = total(remote_outcast),
              all_remote = total(remote_all);
  const float kappa = tuned("kappa", 2), per = tuned("per", .5), noise = tuned("noise", .015) * n,
              remote_share = tuned("remote_share", 1);
  Floats in_town = in_area(outcast, 150), objected(n);
  const float share = tuned("share", .1), enough = tuned("enough", 10), cover = tuned("cover", .4);
  for (int i = 0; i < n; ++i) objected[i] = believed[i] * (in_town[i] >= .7F);
  for (int radius : {150, 600, 0}) {
    Floats refuted_here = in_area(refuted, radius), covered = in_area(objected, radius);
    Floats many = in_area(believed, radius), few = in_area(outcast, radius), caught_here = in_area(caught, radius),
           ro = in_area(remote_outcast, radius), ra = in_area(remote_all, radius);
    for (int i = 0; i < n; ++i) {
      if (few[i] < std::clamp(share * many[i], .7F, enough) || covered[i] < cover * many[i] ||
          many[i] > 1.05F * .15F * n - std::max(0.F, all_caught - caught_here[i] - noise))
        continue;
      float size = many[i] + few[i];
      float rate = std::max((all_outcast - refuted_here[i]) / (n - size),
                            remote_share * (all_remote_outcast - ro[i]) / (all_remote - ra[i] + 100));
      float expected = size * (least_rate + kappa * std::max(0.F, rate - usual));
      if (few[i] > expected &&
          few[i] * std::log(few[i] / expected) - few[i] + expected > bar * std::pow(many[i] / 100, per))
        contested[i] = 1;
    }
  }
}

// The share of each witness's reports on convicted relays that vouch for them, pooled over its town.
Floats perjury(const Vote& vote, const Floats& convicted, const Floats& voice) const {
  Floats backed(n), asked(n), out(n);
  const float cap = tuned("cap", 3), pool = tuned("pool", 1);
  for (int i = 0; i < n; ++i) {
    if (convicted[i] == 0) continue;
    const Tally& t = vote.tallies[i];
    int worst = 0;
    float most = 0, backers = 0;
    for (int k = 0; k < kSectors; ++k) {
      float r = (t.all[k] - t.proof[k]) / (t.all[k] + .1F);
      if (r > most) {
        most = r;
        worst = k;
      }
    }
    for (const Edge& e : edges[i]) backers += std::sqrt(e.proof[worst] / 255.F);
    float share = convicted[i] / std::max(1.F, backers / cap);
    for (const Edge& e : edges[i])
      if (e.weight[worst]) {
        float w = share * std::sqrt(e.weight[worst] / 255.F);
        asked[e.witness] += w;
        backed[e.witness] += w * e.proof[worst] / e.weight[worst];
      }
  }
  const float doubt = tuned("pd", .05), low = tuned("plo", .3), high = tuned("phi", .7);
  for (int i = 0; i < n; ++i) {
    float b = 0, a = 0, mates = 0;
    for (const Edge& e : edges[i])
      if (e.km < 300 && e.ms < typical.ms[e.km] + 5) {
        float w = voice[e.witness];
        b += w * backed[e.witness];
        a += w * asked[e.witness];
        mates += w;
      }
    float scale = pool / std::sqrt(std::max(mates, 1.F));
    out[i] = ramp((backed[i] + scale * b) / (asked[i] + scale * a + doubt), low, high);
  }
  return out;
}

// The fewest believed witnesses that back a relay against any rival place.
Floats backers(const Floats& believed) const {
  Floats out(n);
  const int least = tuned("least", 10);
  for (int i = 0; i < n; ++i) {
    BySector count{};
    for (const Edge& e : edges[i])
      for (int k = 0; k < kSectors; ++k)
        count[k] += believed[e.witness] * float(std::min<int>(e.proof[k], least)) / least;
    out[i] = std::ranges::min(count);
  }
  return out;
}

void judge(float* out) {
  auto put = [&](int column, const Floats& v) {
    for (int i = 0; i < n; ++i) out[i * kDebug + column] = v[i];
  };
  Floats slow = slow_to_strangers(), voice(n), believed(n), caught(n), outvoted(n), outcast(n), remote(n), contested(n),
         convicted(n);
  for (int i = 0; i < n; ++i) voice[i] = memory[i].standing * ramp(slow[i], 0.7, 0.45);
  Vote vote;
  Floats allowed(n), perjured(n), crowd, refuted(n), first_outcast, first_outvoted;
  float alarm = 0;
  const float oslow = tuned("oslow", .35), solid = tuned("solid", 150);
  for (int wave = 0;; ++wave) {
    for (int i = 0; i < n; ++i) allowed[i] = voice[i] * (1 - perjured[i]);
    vote = settle(allowed);
    for (int i = 0; i < n; ++i) believed[i] = allowed[i] * vote.belief[i];
    Floats far = slow_to_neighbours(believed, tuned("far", 14));
    Floats good = good_host(believed);
    crowd = in_area(believed, 600);
    const float densest = std::ranges::max(crowd);
    for (int i = 0; i < n; ++i) {
      refuted[i] = ramp(vote.tallies[i].refutation(.1F), .7, .9);
      caught[i] = memory[i].standing * std::max(refuted[i], 1 - voice[i]);
      outvoted[i] = allowed[i] * ramp(slow[i], oslow + .15F, oslow - .15F) * refuted[i] * good[i];
      outcast[i] = outvoted[i] * far[i];
      remote[i] = crowd[i] < densest / 2;
    }
    if (wave == 0) alarm = ramp(total(caught) / n, tuned("alo", .02), tuned("ahi", .035));
    if (wave == 0) {
      first_outcast = outcast;
      first_outvoted = outvoted;
    }
    contested.assign(n, 0);
    bool last = alarm == 0 || wave == tuned("waves", 3);
    contest(believed, outcast, first_outcast, caught, remote, tuned("floor", .003), tuned("bar", 3),
            tuned("usual", .02), contested);
    contest(believed, outvoted, first_outvoted, caught, remote, tuned("floor2", .1), tuned("bar2", 3),
            tuned("usual", .02), contested);
    if (last) break;
    Floats many = in_area(believed, 300), few = in_area(outvoted, 300);
    const float lopsided = tuned("lop", .4);
    for (int i = 0; i < n; ++i)
      convicted[i] =
          memory[i].standing * alarm * refuted[i] *
          std::max(perjured[i], (1 - contested[i]) * ramp(many[i], solid, 2 * solid) * (few[i] < lopsided * many[i]));
    perjured = perjury(vote, convicted, voice);
  }
  for (int i = 0; i < n; ++i) allowed[i] *= 1 - contested[i];
  vote = settle(allowed);
  // If small places are split far more often than large ones, the operator is working through them.
  float small_caught = 0, small = 1, large_caught = 0, large = 1;
  Floats claimed = in_area(voice, 600);
  for (int i = 0; i < n; ++i)
    if (remote[i] && memory[i].standing) {
      bool few = claimed[i] < .012F * n;
      (few ? small : large) += 1;
      (few ? small_caught : large_caught) += caught[i];
    }
  for (int i = 0; i < n; ++i) believed[i] = allowed[i] * vote.belief[i];
  Floats backing = backers(believed), verified(n), support(n);
  const float doubt = tuned("doubt", .03), keep = tuned("memory", .6), newcomer_bar = tuned("newcomer", .45),
              now_bar = tuned("now", .25), pooled_bar = tuned("pooled", .3), needed = alarm * tuned("needed", 6),
              outside = tuned("outside", 4), implausible = tuned("implausible", .8);
  for (int i = 0; i < n; ++i) {
    Memory& m = memory[i];
    const Tally& t = vote.tallies[i];
    for (int k = 0; k < kSectors; ++k) {
      m.votes.all[k] = keep * m.votes.all[k] + t.all[k];
      m.votes.proof[k] = keep * m.votes.proof[k] + t.proof[k];
    }
    support[i] = t.support(doubt);
    verified[i] = support[i] >= (contested[i] ? .5F
                                 : m.standing ? now_bar
                                              : newcomer_bar) &&
                  m.votes.support(doubt) >= pooled_bar && slow[i] < implausible &&
                  backing[i] >= std::max(needed, contested[i] * outside);
    m.streak = verified[i] ? m.streak + 1 : 0;
    if (m.streak >= 3) m.standing = true;
  }
  put(0, verified);
  put(1, support);
  put(2, backing);
  put(3, outvoted);
  put(4, vote.belief);
  put(5, outcast);
  put(6, contested);
  put(7, slow);
  put(8, caught);
  put(9, perjured);
  put(10, Floats(n, small_caught / small));
  put(11, Floats(n, large_caught / large));
}
