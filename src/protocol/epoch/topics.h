#pragma once

#include "protocol/common/messages.h"

namespace driftway {

// The topics that several parts of an epoch read or write.
inline constexpr Topic kReports{Kind::kReport};
inline constexpr Topic kDealings{Kind::kDealing};
inline constexpr Topic kPledges{Kind::kPledge};
inline constexpr Topic kProposals{Kind::kProposal};

}  // namespace driftway
