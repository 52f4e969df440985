#include "app/base64.h"
#include "app/http/json.h"
#include "app/http/routes.h"
#include "search/archive/archive_file.h"
#include "search/archive/blocked_items.h"

namespace mosaic::app {

namespace {

constexpr size_t kItemsAtOnce = 16;

// A block erases thumbnails, and a merge would take them for missing.
void drop_blocked_thumbnails(search::CopiedItem& item, const search::Blocks& blocks) {
  namespace layout = search::layout;
  for (const dht::Entry& entry : std::exchange(item.entries, {})) {
    const auto name = entry.name.starts_with(layout::kThumbnailKind) ? layout::parse_name(entry) : std::nullopt;
    const auto is_its = [&](const auto& block) { return layout::tag_of(bytes_of(block.first)) == name->publisher; };
    const bool is_blocked =
        name && (blocks.images.contains(name->id) || std::ranges::any_of(blocks.publishers, is_its));
    item.entries.add({entry.key, entry.name, entry.version, is_blocked ? std::string_view() : entry.value});
  }
}

bool is_hidden(const search::CopiedItem& item, const search::PublisherId& publisher, const search::Blocks& blocks) {
  const auto name = search::layout::parse_name(*item.entries.begin());
  return name && blocks.hide(name->id, publisher);
}

}  // namespace

Reply read_backup(Call call) {
  search::Node& node = call.site.node;
  const std::optional<uint64_t> part = call.parameters.integer("part", 0, search::BackupQuery::kParts - 1);
  const bool mine = call.parameters.flag("mine");
  if (call.parameters.failure()) {
    co_return *call.parameters.failure();
  }
  if (!part) {
    co_return bad_request("give a part; a backup is all pages of the parts from 0 to 15");
  }
  const search::BackupQuery query{.part = *part,
                                  .after = call.parameters.text("after").value_or(""),
                                  .publisher = mine ? std::optional(node.publisher().id()) : std::nullopt};
  const Outcome<search::BackupPage> page = co_await node.backups().read(query, call.deadline());
  if (!page) {
    co_return page.failure();
  }
  co_return json_response({{"archive", to_base64(search::archive_of(page->items))}, {"next", page->next}});
}

Reply restore_items(Call call) {
  const bool brings_back = call.parameters.flag("bring_back");
  const auto mode = call.parameters.flag("dry_run") ? search::Absorbing::dry_run : search::Absorbing::merge;
  if (call.parameters.failure()) {
    co_return *call.parameters.failure();
  }
  search::ArchiveReader reader(call.body);
  std::vector<search::CopiedItem> items = reader.rest();
  if (reader.flaw() != search::ArchiveReader::Flaw::none) {
    co_return bad_request("the body " + reader.describe_flaw());
  }
  std::erase_if(items, search::names_blocks);
  search::Restorer& restorer = call.site.node.restorer();
  const search::PublisherKey key(call.site.options.publisher_seed);
  const search::WriteLimit limit = call.write_limit();
  const search::Blocks& blocks = *call.site.options.blocks;
  search::Absorbed total;
  while (!items.empty()) {
    std::vector<Task<Outcome<search::Absorbed>>> tasks;
    for (; !items.empty() && tasks.size() < kItemsAtOnce; items.pop_back()) {
      drop_blocked_thumbnails(items.back(), blocks);
      tasks.push_back(brings_back && !is_hidden(items.back(), key.id(), blocks)
                          ? restorer.bring_back(std::move(items.back()), &key, &call.site.node.records(), limit, mode,
                                                !call.site.thumbnails)
                          : restorer.absorb(std::move(items.back()), limit.deadline, mode));
    }
    for (const Outcome<search::Absorbed>& absorbed : co_await when_all(call.site.runtime.clock, std::move(tasks))) {
      if (!absorbed) {
        co_return absorbed.failure();
      }
      total += *absorbed;
    }
  }
  const Json counts = {{"taken", total.taken},
                       {"undecided", total.undecided},
                       {"refused", total.refused},
                       {"brought_back", total.brought_back},
                       {"replaced", total.replaced}};
  co_return mode == search::Absorbing::dry_run ? json_response(counts) : saved_response(counts);
}

}  // namespace mosaic::app
