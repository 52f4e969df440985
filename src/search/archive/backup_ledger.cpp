#include "search/archive/backup_ledger.h"

#include <algorithm>
#include <ranges>

#include "search/archive/hints.h"
#include "search/records/catalogue_entry.h"
#include "search/records/statement.h"

namespace mosaic::search {

namespace {

bool is_under(const ExportCursor& prefix, dht::Key key, std::string_view name) {
  return key == prefix.key && name.starts_with(prefix.name);
}

// Listings without a name do not succeed each other, so each is alone under its prefix.
ExportCursor name_of(const ExportCursor& entry) {
  static const std::string kUnnamed = layout::catalogue_prefix(layout::kCatalogueKind, layout::tag_of(""));
  return entry.name.starts_with(kUnnamed) ? entry : ExportCursor{entry.key, entry.name.substr(0, kUnnamed.size())};
}

ExportCursor place_of(ImageId id, layout::Slot slot) {
  return {layout::catalogue_key(id, slot), layout::catalogue_name(layout::kCatalogueKind, id, slot)};
}

}  // namespace

void BackupLedger::add_page(std::span<const CopiedItem> items) {
  for (const CopiedItem& item : items) {
    add(item);
  }
  if (const dht::Entry first = items.empty() ? dht::Entry() : *items.front().entries.begin();
      first.name.starts_with(layout::kCatalogueKind)) {
    cut_names_.insert(name_of({first.key, std::string(first.name)}));
  }
}

bool BackupLedger::add(const CopiedItem& item) {
  bool is_news = false;
  for (const dht::Entry& entry : item.entries) {
    const std::optional<layout::ParsedName> name = layout::parse_name(entry);
    if (entry.name.starts_with(layout::kNoteKind)) {
      ++notes_;
    } else if (entry.name.starts_with(layout::kCatalogueKind)) {
      is_news |= note({entry.key, std::string(entry.name)}, &Listing::in_catalogue,
                      listed_label(entry.value).has_value(), entry.version);
    } else if (entry.name.starts_with(layout::kListingKind) && name && name->name) {
      is_news |= note(place_of(name->id, {*name->publisher, *name->name}), &Listing::in_record,
                      !entry.value.empty() && !is_tombstone(entry), entry.version);
    } else if (entry.name.starts_with(kLeadKind) && name && name->name && is_news) {
      // Even a known lead counts again: when it was last followed, its publish may have been under way.
      const ExportCursor place = place_of(name->id, {*name->publisher, *name->name});
      std::optional<dht::Version>& lead = listings_[place].lead;
      lead = std::max(lead, std::optional(entry.version));
      names_with_news_.insert(name_of(place));
    }
  }
  return is_news;
}

bool BackupLedger::note(const ExportCursor& place, Seen Listing::* where, bool is_live, dht::Version version) {
  Seen& seen = listings_[place].*where;
  std::optional<dht::Version>& highest = is_live ? seen.live : seen.ended;
  if (highest >= version) {
    return false;
  }
  highest = version;
  names_with_news_.insert(name_of(place));
  return true;
}

std::vector<DoubtfulName> BackupLedger::take_doubts() {
  std::vector<DoubtfulName> doubts;
  for (const ExportCursor& name : std::exchange(names_with_news_, {})) {
    if (std::optional<DoubtfulName> doubt = doubt_about(name)) {
      doubts.push_back(std::move(*doubt));
    }
  }
  return doubts;
}

std::optional<DoubtfulName> BackupLedger::doubt_about(const ExportCursor& name) const {
  DoubtfulName doubt{.prefix = name};
  bool lacks_record = false;
  bool any_stands = false;
  for (auto at = listings_.lower_bound(name); at != listings_.end() && is_under(name, at->first.key, at->first.name);
       ++at) {
    const Listing& listing = at->second;
    lacks_record |=
        listing.in_catalogue.is_live() && (!listing.stands() || listing.in_record.live < listing.in_catalogue.live);
    lacks_record |= listing.lead > std::max(listing.in_record.live, listing.in_record.ended);
    if (const auto id = layout::catalogue_image(at->first.name);
        id && listing.in_record.is_live() && !listing.stands()) {
      doubt.outdated.insert(*id);
    }
    any_stands |= listing.stands();
  }
  const bool is_in_doubt = lacks_record || !doubt.outdated.empty() || (!any_stands && cut_names_.contains(name));
  return is_in_doubt ? std::optional(std::move(doubt)) : std::nullopt;
}

BackupLedger::Counts BackupLedger::counts() const {
  Counts counts{.notes = notes_};
  for (const Listing& listing : listings_ | std::views::values) {
    if (listing.in_record.live || listing.in_record.ended) {
      ++(listing.stands() ? counts.listings : counts.removals);
    }
  }
  return counts;
}

std::vector<CopiedItem> read_name_again(const DoubtfulName& name, bool is_of_one_publisher,
                                        const std::function<BackupPage(const BackupQuery&)>& read) {
  std::vector<CopiedItem> items;
  const auto read_under = [&](const ExportCursor& prefix) {
    for (std::optional<ExportCursor> from = prefix; from && is_under(prefix, from->key, from->name);) {
      BackupPage page = read(BackupQuery::from(*from));
      for (CopiedItem& item : page.items) {
        if (const dht::Entry first = *item.entries.begin();
            is_of_one_publisher || is_under(prefix, first.key, first.name)) {
          items.push_back(std::move(item));
        }
      }
      from = parse_backup_cursor(page.next);
    }
  };
  read_under(name.prefix);
  // Such pages have the records of their entries.
  if (is_of_one_publisher) {
    return items;
  }
  std::set<ImageId> images = name.outdated;
  for (const CopiedItem& item : items) {
    const dht::Entry entry = *item.entries.begin();
    if (const std::optional<ImageId> id = layout::catalogue_image(entry.name); id && listed_label(entry.value)) {
      images.insert(*id);
    }
  }
  for (const ImageId id : images) {
    read_under({id.key, layout::part_name(layout::kListingKind, id)});
  }
  return items;
}

}  // namespace mosaic::search
