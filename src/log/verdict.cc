#include "log/verdict.h"

namespace driftway {
namespace {

constexpr std::uint16_t kProvenBit = 0x8000;  // A margin is at most the number of partners.

}  // namespace

Finding as_encoded(Finding finding) {
  if (finding.basis == Basis::kProven) {
    finding.basis = Basis::kOtherPlaces;
    finding.margin |= kProvenBit;
  }
  return finding;
}

Finding as_decoded(Finding finding) {
  require(finding.basis != Basis::kProven, "unknown kind");
  if (finding.basis == Basis::kOtherPlaces && finding.margin >= kProvenBit) {
    finding.basis = Basis::kProven;
    finding.margin -= kProvenBit;
  }
  return finding;
}

void Verdict::write(Writer& writer) const {
  writer.put_all(format, network, epoch, complete, closed_at, enrolled, directory_size, has_diagnostics, relays);
  writer.count(findings.size());
  for (const Finding& finding : findings) writer.put(as_encoded(finding));
}

Verdict Verdict::read(Reader& reader) {
  Verdict verdict;
  for_each_field(verdict, [&](auto& field) { reader.get_all(field); });
  require(verdict.relays.size() == verdict.findings.size(), "the verdict does not have one finding for each relay");
  for (Finding& finding : verdict.findings) finding = as_decoded(std::move(finding));
  return verdict;
}

}  // namespace driftway
