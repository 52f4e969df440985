#include "search/archive/blocked_items.h"

#include <ranges>

#include "search/archive/hints.h"
#include "search/records/absorb_offer.h"

namespace mosaic::search {

namespace {

constexpr size_t kFullItemBytes = kMaxCopiedItemBytes / 2;

}  // namespace

std::vector<CopiedItem> items_naming(const Blocks& blocks) {
  std::vector<CopiedItem> items;
  const auto add = [&](const auto& subject) {
    if (items.empty() || items.back().entries.bytes().size() > kFullItemBytes) {
      items.emplace_back();
    }
    items.back().entries.add({.name = kBlockKind + std::string(bytes_of(subject))});
  };
  std::ranges::for_each(blocks.images | std::views::keys, add);
  std::ranges::for_each(blocks.publishers | std::views::keys, add);
  return items;
}

bool names_blocks(const CopiedItem& item) { return (*item.entries.begin()).name.starts_with(kBlockKind); }

void add_named_blocks(const CopiedItem& item, Blocks& blocks) {
  for (const dht::Entry& entry : item.entries) {
    if (entry.name.size() == 1 + sizeof(ImageId)) {
      blocks.images.try_emplace(ByteReader(entry.name.substr(1)).read<ImageId>());
    } else if (entry.name.size() == 1 + sizeof(PublisherId)) {
      blocks.publishers.try_emplace(ByteReader(entry.name.substr(1)).read<PublisherId>());
    }
  }
}

Blocks take_out_blocked(CopiedItem& item, const Blocks& blocks) {
  const std::optional<Offer> offer =
      blocks.images.empty() && blocks.publishers.empty() ? std::nullopt : Offer::parse(item);
  if (!offer) {
    return {};
  }
  Blocks met;
  std::set<std::string_view> hidden;
  for (const auto& [name, any] : offer->statements) {
    const auto publisher = ByteReader(any.statement.publisher()).read<PublisherId>();
    if (!any.is_listing() || !blocks.hide(offer->id, publisher)) {
      continue;
    }
    hidden.insert(name);
    if (blocks.images.contains(offer->id)) {
      met.images.try_emplace(offer->id);
    }
    if (blocks.publishers.contains(publisher)) {
      met.publishers.try_emplace(publisher);
    }
  }
  if (hidden.empty()) {
    return {};
  }
  // A merge ignores a thumbnail or a body that has no listing.
  for (const dht::Entry& entry : std::exchange(item.entries, {})) {
    if (hidden.size() < offer->statements.size() && !hidden.contains(entry.name)) {
      item.entries.add(entry);
    }
  }
  return met;
}

}  // namespace mosaic::search
