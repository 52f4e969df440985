#include "search/archive/latest_listings.h"

#include <ranges>

#include "search/archive/hints.h"

namespace mosaic::search {

void LatestListings::add(const CopiedItem& item, size_t source) {
  std::optional<Offer> offer = Offer::parse(item);
  if (!offer) {
    return;
  }
  for (const auto& [name, slot] : offer->slots) {
    if (const auto stated = offer->statements.find(name);
        stated != offer->statements.end() && slot.name != layout::tag_of("")) {
      Fate& fate = names_[{slot.publisher, slot.name}][source][offer->id.key];
      fate = std::max(fate, {stated->second.rank(), stated->second.is_listing()});
    }
  }
  std::erase_if(offer->statements, [](const auto& named) { return !named.second.is_listing(); });
  Image& image = images_[offer->id];
  for (auto& [name, listing] : offer->statements) {
    if (offer->record) {
      Copies& copies = image.copies[name];
      copies.sources.insert(source);
      copies.best = std::max(copies.best, merit_of(listing, source));
    }
    listing.thumbnail.clear();
  }
  image.merged = merge(image.merged, offer->statements).statements;
}

std::string LatestListings::namesakes_of(ImageId id, layout::Slot slot) const {
  const auto sources = names_.find({slot.publisher, slot.name});
  if (sources == names_.end()) {
    return {};
  }
  std::set<dht::Key> keys;
  for (const auto& fates : sources->second | std::views::values) {
    if (!fates.contains(id.key) || !fates.at(id.key).is_live) {
      continue;
    }
    const auto is_beside = [id](const auto& other) { return other.first != id.key && other.second.is_live; };
    std::ranges::copy(fates | std::views::filter(is_beside) | std::views::keys | std::views::take(kFullNamesakes),
                      std::inserter(keys, keys.end()));
  }
  std::string packed;
  for (const dht::Key key : keys | std::views::take(kFullNamesakes)) {
    append(packed, key);
  }
  return packed;
}

std::vector<CopiedItem> LatestListings::to_bring_back(const CopiedItem& item, size_t source) const {
  const std::optional<Offer> offer = Offer::parse(item);
  const auto found = offer && offer->record ? images_.find(offer->id) : images_.end();
  if (found == images_.end()) {
    return {};
  }
  const auto& [id, image] = *found;
  std::vector<CopiedItem> items;
  for (const auto& [name, copy] : offer->statements) {
    if (const auto copies = image.copies.find(name);
        !copy.is_listing() || copies == image.copies.end() || copies->second.best != merit_of(copy, source)) {
      continue;
    }
    const LooseStatement& latest = image.merged.at(name);
    const dht::Version version = latest.rank().version;
    dht::Batch entries;
    entries.add({id.key, name, version, latest.statement.SerializeAsString()});
    entries.add(
        {id.key, layout::slot_name(layout::kThumbnailKind, id, offer->slots.at(name)), version, copy.thumbnail});
    offer->record->add_to(entries, version);
    for (const auto& [twin, copies] : image.copies) {
      if (twin != name && wide_name_of(twin) == wide_name_of(name) && copies.sources.contains(source)) {
        entries.add({id.key, twin, version, {}});
      }
    }
    entries.add({id.key, layout::part_name(kNamesakesKind, id), version, namesakes_of(id, offer->slots.at(name))});
    items.push_back({item.lineage, std::move(entries)});
  }
  return items;
}

}  // namespace mosaic::search
