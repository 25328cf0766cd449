#include "node/folder_owners.h"

#include "files/whole_file.h"

namespace driftway {
namespace {

constexpr std::string_view kOwnersFile = "owners";
constexpr std::string_view kOwnersWord = "this is my data folder";  // Shorter than all that a link has a key sign.

struct FolderOwner {
  PublicKey key;
  Signature signature;
};

}  // namespace

void sign_folder(const std::filesystem::path& folder, const NetworkId& network, std::span<const SecretKey> keys) {
  std::vector<FolderOwner> owners;
  for (const SecretKey& key : keys) {
    owners.push_back({key.public_key(), key.sign({network, Purpose::kLink}, bytes_of(kOwnersWord))});
  }
  if (!owners.empty()) write_file_atomically(folder / kOwnersFile, text_of(encode(owners)));
}

std::set<PublicKey> owners_of_folder(const std::filesystem::path& folder, const NetworkId& network) try {
  std::set<PublicKey> keys;
  if (!std::filesystem::exists(folder / kOwnersFile)) return keys;
  for (const auto& [key, signature] : decode<std::vector<FolderOwner>>(bytes_of(read_file(folder / kOwnersFile)))) {
    if (verify(key, {network, Purpose::kLink}, bytes_of(kOwnersWord), signature)) keys.insert(key);
  }
  return keys;
} catch (const Invalid&) {
  return {};
}

}  // namespace driftway
