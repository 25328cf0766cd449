// The files from which a network's maintainers make its genesis (docs/launch.md) and its directory.
#pragma once

#include <filesystem>
#include <map>
#include <span>

#include "directory/draft.h"
#include "directory/endorsement.h"
#include "log/genesis.h"

namespace driftway {

using FoundingRequest = Signed<Enrolment>;

FoundingRequest founding_request(std::string_view network_name, const SecretKey& key, Description description);

// CSV of id,key,address,request. The first three columns make it a directory file too.
std::string requests_text(std::span<const FoundingRequest> requests);

// The same with a column `endorsement`. Throws Error unless each request's id is the fingerprint of one of
// `identities`.
std::string endorsed_requests_text(std::span<const FoundingRequest> requests, std::span<const TorIdentity> identities,
                                   WallTime now);

// From files, and from all files under folders. Strangers send these, so a bad row or file only gets a line in
// `skipped`. Throws Error if a path does not exist.
std::vector<EndorsedRequest> read_endorsed_requests(std::string_view network_name,
                                                    std::span<const std::filesystem::path> paths,
                                                    std::vector<std::string>& skipped);

// The founders, without standing. Checks every signature and proof, and throws Error naming the row.
Roster read_founders(std::string_view network_name, std::span<const std::filesystem::path> request_files);

// Gives standing to each founder that `history`, a CSV of id,country,since, shows to have claimed its present country
// since before `before`. Returns, by id, why each of the others has none. Rows of other relays are not checked.
std::map<std::string, std::string> grant_standing(Roster& founders, const std::filesystem::path& history,
                                                  WallTime before);

}  // namespace driftway
