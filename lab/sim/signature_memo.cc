#include "lab/sim/signature_memo.h"

#include <sodium.h>

#include "log/parts.h"

namespace driftway::sim {
namespace {

using Byte = unsigned char;
using Size = unsigned long long;

thread_local SignatureMemo* memo = nullptr;

std::string entry(const Byte* signature, const Byte* message, Size size, const Byte* key) {
  return std::string(text_of({signature, crypto_sign_BYTES}))
      .append(text_of({key, crypto_sign_PUBLICKEYBYTES}))
      .append(text_of({message, static_cast<std::size_t>(size)}));
}

}  // namespace

SignatureMemo::SignatureMemo() { memo = this; }
SignatureMemo::~SignatureMemo() { memo = nullptr; }

decltype(crypto_sign_detached) real_sign asm("__real_crypto_sign_detached");
decltype(crypto_sign_detached) noting_sign asm("__wrap_crypto_sign_detached");
decltype(crypto_sign_verify_detached) real_verify asm("__real_crypto_sign_verify_detached");
decltype(crypto_sign_verify_detached) recalling_verify asm("__wrap_crypto_sign_verify_detached");
decltype(check_reports) real_batch asm("__real_" BATCH_SYMBOL);
decltype(check_reports) recalling_batch asm("__wrap_" BATCH_SYMBOL);

// A batch takes about half the time of checking each.
void recalling_batch(const Context& context, const std::vector<Part>& reports, const Bitmap& trusted) {
  if (memo == nullptr) return real_batch(context, reports, trusted);
  const std::int64_t before = SignatureMemo::recalled;
  for (const Part& report : reports) {
    if (!trusted.has(report.slot)) check_part(context, Section::kReports, report);
  }
  if (context.has_cofactored_reports()) SignatureMemo::recalled -= (SignatureMemo::recalled - before) / 2;
}

int noting_sign(Byte* signature, Size* signature_size, const Byte* message, Size size, const Byte* secret) {
  const int result = real_sign(signature, signature_size, message, size, secret);
  if (memo != nullptr) memo->genuine.insert(entry(signature, message, size, secret + crypto_sign_SEEDBYTES));
  return result;
}

int recalling_verify(const Byte* signature, const Byte* message, Size size, const Byte* key) {
  if (memo != nullptr && memo->genuine.contains(entry(signature, message, size, key))) {
    ++SignatureMemo::recalled;
    return 0;
  }
  return real_verify(signature, message, size, key);
}

}  // namespace driftway::sim
