#include "log/verdict.h"

namespace driftway {
namespace {

// Each value of `within_km`, and what stands for it in a proven finding. Older clients rank all up to 250 alike, so
// none of these makes them prefer the few proven relays.
constexpr std::array<std::pair<std::uint16_t, std::uint16_t>, 4> kProvenWithin{
    {{250, 249}, {500, 501}, {1000, 1001}, {20'015, 20'016}}};

}  // namespace

Finding as_encoded(Finding finding) {
  if (finding.basis != Basis::kProven) return finding;
  finding.basis = Basis::kOtherPlaces;
  for (const auto& [plain, marked] : kProvenWithin) {
    if (finding.within_km == plain) finding.within_km = marked;
  }
  return finding;
}

Finding as_decoded(Finding finding) {
  require(finding.basis != Basis::kProven, "unknown kind");
  for (const auto& [plain, marked] : kProvenWithin) {
    if (finding.basis != Basis::kOtherPlaces || finding.within_km != marked) continue;
    finding.basis = Basis::kProven;
    finding.within_km = plain;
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
