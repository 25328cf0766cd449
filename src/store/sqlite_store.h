// A node's data folder: one SQLite file, a mark of what it has synced, a stamp that no copy keeps, and a lock.
#pragma once

#include <filesystem>
#include <memory>

#include "log/archive.h"
#include "log/store_errors.h"

namespace driftway {

// Only the bytes of one value are wrong. The file's structure is sound, so a commit can replace it.
class RottenValue : public Damaged {
 public:
  using Damaged::Damaged;
};

// The folder may be a copy or a restored backup. If so, its node may have voted since, here or elsewhere.
class Copied : public Error {
 public:
  using Error::Error;
};

// The store is of today's format, and an earlier one was asked for.
class OfLaterFormat : public Error {
 public:
  using Error::Error;
};

// Whoever accepts them must record in the next commit that votes may be lost, since the loss then shows no more.
enum class LostWrites : std::uint8_t { kRefuse, kAccept };

// Likewise: a copy that is accepted, as it is with lost writes, becomes the node's own folder with the next commit.
enum class Copies : std::uint8_t { kRefuse, kAccept };

bool store_exists(const std::filesystem::path& folder);

// Makes the folder if need be, and a store in it that holds `first`, or else no store at all.
// Throws Error if there is one already.
void create_store(const std::filesystem::path& folder, std::span<const Write> first);

// For the one process that writes; throws Error if another has the folder, or there is no store.
// One thread may commit while any others get, and they see a commit only once it is on the disk.
std::unique_ptr<Store> open_store(const std::filesystem::path& folder, LostWrites lost_writes = LostWrites::kRefuse,
                                  Copies copies = Copies::kRefuse);

// For any number of processes and threads, beside a running node or on a copy of its folder.
std::unique_ptr<Archive> open_archive(const std::filesystem::path& folder, std::uint8_t format = kFormatVersion);

// Likewise, but throws Error if a node has the folder, and keeps nodes out of it.
std::unique_ptr<Archive> open_stopped_archive(const std::filesystem::path& folder);

// Throws Damaged if the store has lost commits that it had synced, or cannot find what they hold, as open_store does.
void check_commits(const std::filesystem::path& folder);

// Also reads every value, and throws Damaged if one is.
void check_store(const std::filesystem::path& folder, LostWrites lost_writes = LostWrites::kRefuse);

// Whether open_store would throw Copied. Safe beside a running node.
bool may_be_a_copy(const std::filesystem::path& folder);

// Whether the stamp proves that, as when a backup was written over the folder. Not beside a running node.
bool was_rolled_back(const std::filesystem::path& folder);

// A note that the store may lack votes. It outlasts a start that fails or is killed before it has committed that doubt,
// and goes with the folder if that is moved. Throws Error if a node has the folder.
void note_doubt(const std::filesystem::path& folder);
bool has_note_of_doubt(const std::filesystem::path& folder);
void remove_note_of_doubt(const std::filesystem::path& folder);

// Moves the store into a new subfolder, which it returns. Nothing is deleted.
std::filesystem::path set_store_aside(const std::filesystem::path& folder);
// Likewise only the stamp, if that cannot be listed. The folder then passes for a copy.
std::optional<std::filesystem::path> set_unreadable_stamp_aside(const std::filesystem::path& folder);

}  // namespace driftway
