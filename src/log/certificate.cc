#include "log/certificate.h"

namespace driftway {

void Certificate::check(const CommitteeKeys& committee, const Scope& scope, ByteView payload) const {
  const std::vector<std::uint32_t> signers = seats.members();
  require(!committee.empty() && seats.bound() <= committee.size(), "the certificate names a seat that does not exist");
  require(signers.size() == Thresholds{committee.size()}.quorum() && signatures.size() == signers.size(),
          "the certificate is not from a quorum");
  for (std::size_t at = 0; at < signers.size(); ++at) {
    require(verify(committee[signers[at]], scope, payload, signatures[at]), "the certificate has a wrong signature");
  }
}

}  // namespace driftway
