// One machine's share of the clients, who all want the new verdict at once, and mostly from the same few nodes.
#pragma once

#include <stop_token>

#include "lab/cluster/histogram.h"
#include "lab/cluster/layout.h"

namespace driftway::lab {

struct Surge {
  Histogram download_ms;
  std::uint32_t failed = 0;  // Clients whom no node served, in several tries.
  std::uint32_t wrong = 0;   // Clients who got other bytes than `verdict`.
};

// Makes the plan's downloads, or as many as fit in half an epoch.
Surge run_clients(const Layout& layout, NodeIndex node, Epoch epoch, std::string_view verdict,
                  const std::stop_token& stop);

}  // namespace driftway::lab
