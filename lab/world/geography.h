// Where relays stand: 70 countries, as uneven as Tor's network.
#pragma once

#include <vector>

#include "geo/claim.h"
#include "lab/world/dice.h"

namespace driftway {

// A town, or a part of a large one.
struct Site {
  Claim place;  // Always in its country.
  double relays = 0;
};

// The place, moved by up to so many degrees along each axis, unless that takes it out of its country.
Position nudged(const Claim& place, double degrees, Dice& dice);

// A point about so far from the place, in its country. The place itself, if none is found.
Position set_aside(const Claim& place, double km, Dice& dice);

// About 7,800 relays at 1,700 sites: each country's hosting towns, and others of the map's towns by population.
std::vector<Site> draw_census(Dice& dice);

// Adds large towns that are far from every site. Nearly nobody hosts there, but a liar may claim them.
void add_deserted_towns(std::vector<Site>& sites, Dice& dice);

}  // namespace driftway
