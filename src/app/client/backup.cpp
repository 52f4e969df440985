#include <fmt/format.h>

#include <mutex>

#include "app/base64.h"
#include "app/client/backup_blocks.h"
#include "app/client/backup_commands.h"
#include "app/client/backup_sources.h"
#include "app/client/draft.h"
#include "app/client/output.h"
#include "app/client/side_by_side.h"
#include "search/archive/archive_file.h"
#include "search/archive/backup_ledger.h"
#include "search/archive/blocked_items.h"

namespace mosaic::app::client {
namespace {

namespace fs = std::filesystem;

// With more, pages would share a thin line until none came in time.
constexpr size_t kPartsAtOnce = 4;

search::BackupPage read_page(PeerClient& client, const search::BackupQuery& query, bool mine) {
  const std::vector<Parameter> parameters{{"part", std::to_string(query.part)}, {"after", query.after}, {"mine", mine}};
  const Json page = client.call({.target = with_parameters("/v1/backup", parameters)}, "archive");
  const std::string bytes = from_base64(page.at("archive").get_ref<const std::string&>()).value_or("");
  search::ArchiveReader reader(bytes);
  std::vector<search::CopiedItem> items = reader.rest();
  if (reader.flaw() != search::ArchiveReader::Flaw::none) {
    throw CommandError("no_answer", "a page that the peer sent " + reader.describe_flaw());
  }
  return {std::move(items), page.at("next")};
}

class Backup {
 public:
  Backup(const PeerOptions& peer, bool mine, const fs::path& file) : peer_(peer), mine_(mine), draft_(file) {}

  search::BackupLedger::Counts write() {
    draft_.append(search::ArchiveWriter::begin());
    PeerClient client(peer_);
    for (const search::CopiedItem& item : search::items_naming(blocks_in_force(client))) {
      draft_.append(writer_.add(item));
    }
    read_all_parts();
    for (size_t round = 0; read_doubtful_names(); ++round) {
      if (round == search::BackupLedger::kMostRounds) {
        throw CommandError("busy", "some listings are replaced faster than they can be read; try again");
      }
    }
    draft_.append(writer_.end());
    draft_.finish();
    return ledger_.counts();
  }

 private:
  void read_all_parts() {
    side_by_side(kPartsAtOnce, [&](size_t first_part, const std::atomic<bool>& stop) {
      PeerClient client(peer_);
      for (search::BackupQuery query{.part = first_part}; query.part < search::BackupQuery::kParts && !stop;
           query.part += query.after.empty() ? kPartsAtOnce : 0) {
        const search::BackupPage page = read_page(client, query, mine_);
        query.after = page.next;
        const std::lock_guard lock(mutex_);
        ledger_.add_page(page.items);
        for (const search::CopiedItem& item : page.items) {
          draft_.append(writer_.add(item));
        }
      }
    });
  }

  // False if there are none.
  bool read_doubtful_names() {
    const std::vector<search::DoubtfulName> names = ledger_.take_doubts();
    side_by_side(kPartsAtOnce, [&](size_t first, const std::atomic<bool>& stop) {
      PeerClient client(peer_);
      const auto read = [&](const search::BackupQuery& query) { return read_page(client, query, mine_); };
      for (size_t i = first; i < names.size() && !stop; i += kPartsAtOnce) {
        const std::vector<search::CopiedItem> items = search::read_name_again(names[i], mine_, read);
        const std::lock_guard lock(mutex_);
        for (const search::CopiedItem& item : items) {
          if (ledger_.add(item)) {
            draft_.append(writer_.add(item));
          }
        }
      }
    });
    return !names.empty();
  }

  const PeerOptions& peer_;
  bool mine_;
  std::mutex mutex_;
  Draft draft_;
  search::ArchiveWriter writer_;
  search::BackupLedger ledger_;
};

}  // namespace

void back_up(const PeerOptions& peer, const BackupOptions& options) {
  require_no_dash(options.file);
  if (fs::is_other(options.file) || names_an_open_file(options.file)) {
    throw std::runtime_error(
        fmt::format("{} is a pipe, a device or an open output; a backup needs a file's name", options.file.string()));
  }
  const fs::path file = fs::weakly_canonical(fs::absolute(options.file));
  if (fs::exists(file) && !is_backup_file(file)) {
    throw std::runtime_error(fmt::format("{} exists and is no backup; choose another name", options.file.string()));
  }
  search::BackupLedger::Counts tally;
  try {
    tally = Backup(peer, options.mine, file).write();
  } catch (const CommandError& error) {
    throw CommandError(error.code, fmt::format("no backup was written: {}", error.what()));
  }
  const uintmax_t bytes = fs::file_size(file);
  print_answer(peer,
               {{"listings", tally.listings}, {"removals", tally.removals}, {"notes", tally.notes}, {"bytes", bytes}},
               fmt::format("Backed up {}, {} and {}, in {:.1f} MB.\n", counted(tally.listings, "listing"),
                           counted(tally.removals, "removal"), counted(tally.notes, "note"), bytes / 1e6));
}

}  // namespace mosaic::app::client
