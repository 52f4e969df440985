#include <fmt/format.h>

#include <mutex>

#include "app/base64.h"
#include "app/client/backup_commands.h"
#include "app/client/backup_sources.h"
#include "app/client/draft.h"
#include "app/client/output.h"
#include "app/client/side_by_side.h"
#include "search/archive/archive_file.h"
#include "search/archive/backup_reader.h"

namespace mosaic::app::client {
namespace {

namespace fs = std::filesystem;

// With more, pages would share a thin line until none came in time.
constexpr size_t kPartsAtOnce = 4;

struct Tally {
  size_t listings = 0;
  // Live or not.
  size_t slots = 0;
  size_t notes = 0;

  void add(const search::CopiedItem& item) {
    namespace layout = search::layout;
    for (const dht::Entry& entry : item.entries) {
      const bool has_slot = layout::parse_name(entry).value_or(layout::ParsedName()).name.has_value();
      listings += entry.name.starts_with(layout::kThumbnailKind) ? 1 : 0;
      slots += entry.name.starts_with(layout::kListingKind) && has_slot ? 1 : 0;
      notes += entry.name.starts_with(layout::kNoteKind) ? 1 : 0;
    }
  }
};

std::vector<search::CopiedItem> items_of(const Json& page) {
  const std::string bytes = from_base64(page.at("archive").get_ref<const std::string&>()).value_or("");
  search::ArchiveReader reader(bytes);
  std::vector<search::CopiedItem> items = reader.rest();
  if (reader.flaw() != search::ArchiveReader::Flaw::none) {
    throw CommandError("no_answer", "a page that the peer sent " + reader.describe_flaw());
  }
  return items;
}

}  // namespace

void back_up(const PeerOptions& peer, const BackupOptions& options) {
  const fs::path file = fs::weakly_canonical(fs::absolute(options.file));
  if (fs::exists(file) && !is_backup_file(file)) {
    throw std::runtime_error(fmt::format("{} exists and is no backup; choose another name", options.file.string()));
  }
  Draft draft(file);
  search::ArchiveWriter writer;
  draft.append(search::ArchiveWriter::begin());
  Tally tally;
  std::mutex mutex;
  const auto add = [&](const search::CopiedItem& item) {
    const std::lock_guard lock(mutex);
    draft.append(writer.add(item));
    tally.add(item);
  };
  try {
    side_by_side(kPartsAtOnce, [&](size_t first_part, const std::atomic<bool>& stop) {
      PeerClient client(peer);
      std::string after;
      for (size_t part = first_part; part < search::BackupQuery::kParts && !stop;
           part += after.empty() ? kPartsAtOnce : 0) {
        const std::vector<Parameter> query{{"part", std::to_string(part)}, {"after", after}, {"mine", options.mine}};
        const Json page = client.call({.target = with_parameters("/v1/backup", query)}, "archive");
        std::ranges::for_each(items_of(page), add);
        after = page.at("next");
      }
    });
  } catch (const CommandError& error) {
    throw CommandError(error.code, fmt::format("no backup was written: {}", error.what()));
  }
  draft.append(writer.end());
  draft.finish();
  const size_t removals = tally.slots - tally.listings;
  const uintmax_t bytes = fs::file_size(file);
  print_answer(peer, {{"listings", tally.listings}, {"removals", removals}, {"notes", tally.notes}, {"bytes", bytes}},
               fmt::format("Backed up {}, {} and {}, in {:.1f} MB.\n", counted(tally.listings, "listing"),
                           counted(removals, "removal"), counted(tally.notes, "note"), bytes / 1e6));
}

}  // namespace mosaic::app::client
