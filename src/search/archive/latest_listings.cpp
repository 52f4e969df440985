#include "search/archive/latest_listings.h"

namespace mosaic::search {

void LatestListings::add(const CopiedItem& item, size_t source) {
  std::optional<Offer> offer = Offer::parse(item);
  if (!offer) {
    return;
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
    items.push_back({item.lineage, std::move(entries)});
  }
  return items;
}

}  // namespace mosaic::search
