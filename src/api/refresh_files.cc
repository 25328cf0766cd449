#include "api/refresh_files.h"

#include "api/api.h"
#include "files/whole_file.h"

namespace driftway {

void RefreshFiles::advance(const Archive& archive, Epoch newest, const client::SealedTable* at_hand) {
  if (!ledger_) {
    try {
      ledger_ = client::TableLedger::open(bytes_of(read_file(ledger_file_)), archive);
    } catch (const Error&) {
      ledger_.emplace();  // The tables that the node keeps give most of it back.
    }
  }
  if (ledger_->is_at(newest)) return;
  ledger_->advance(archive, newest, at_hand);
  has_changed_ = true;
}

std::optional<client::RefreshFile> RefreshFiles::make(const ApiSources& sources, Epoch newest,
                                                      const client::Step& step) {
  const Genesis& genesis = sources.network->genesis;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  const std::shared_ptr<const NodeView> view = sources.view();
  // If the caller's view is out of date, the ledger may be past it, and would have to begin again.
  if (view->newest_table() != newest) return std::nullopt;
  if (auto ready = view->table ? client::ready_file(step, genesis, sources.archive, *view->table) : std::nullopt) {
    return ready;
  }
  if (!lock) return std::nullopt;
  advance(sources.archive, newest, view->table.get());
  if (!ledger_ || !ledger_->is_at(newest)) return std::nullopt;
  return ledger_->file_for(step, genesis, sources.archive, view->table.get());
}

std::shared_ptr<const Worker::Job> RefreshFiles::order_catching_up(const ApiSources& sources,
                                                                   std::function<void()> wake) {
  const auto plan = [&] {
    return [this, &archive = sources.archive, view = sources.view] {
      catch_up(archive, view);
      return nullptr;
    };
  };
  return worker_.order("ledger", plan, std::move(wake));
}

bool RefreshFiles::catch_up(const ApiSources& sources) {
  return catch_up(sources.archive, sources.view) || lengthen(sources);
}

bool RefreshFiles::lengthen(const ApiSources& sources) {
  const std::scoped_lock lock(mutex_);
  const std::shared_ptr<const NodeView> view = sources.view();
  const std::optional<Epoch> newest = view->newest_table();
  if (!ledger_ || !newest) return false;
  if (!longer_) {
    if (lengthened_from_ == ledger_->first() || !ledger_->could_begin_earlier(sources.archive)) return false;
    lengthened_from_ = ledger_->first();
    longer_.emplace();
  }
  longer_->advance(sources.archive, *newest, view->table.get());
  if (!longer_->is_at(*newest)) return true;
  if (longer_->first() < ledger_->first()) {
    ledger_.swap(longer_);
    has_changed_ = true;
    ++revision_;
  }
  longer_.reset();
  return false;
}

bool RefreshFiles::catch_up(const Archive& archive, const std::function<std::shared_ptr<const NodeView>()>& view) {
  const std::scoped_lock lock(mutex_);
  const std::shared_ptr<const NodeView> seen = view();
  const std::optional<Epoch> newest = seen->newest_table();
  if (!newest) return false;
  advance(archive, *newest, seen->table.get());
  return ledger_ && !ledger_->is_at(*newest);
}

bool RefreshFiles::save() {
  std::unique_lock lock(mutex_);
  if (!std::exchange(has_changed_, false) || !ledger_) return false;
  const Bytes saved = ledger_->saved();
  lock.unlock();
  write_file_atomically(ledger_file_, text_of(saved));
  return true;
}

}  // namespace driftway
