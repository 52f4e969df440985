#include "app/client/sync/situation.h"
#include "vision/extraction.h"

namespace mosaic::app::client::sync {
namespace {

using Kind = Doubt::Kind;

// Bounds a note, though a container gets a new host name for each sync.
constexpr size_t kMostClaims = 64;
// Stands for those that a note has no room for, so only --take-over makes it lapse.
constexpr Claim kFurtherClaims{.collection = Collection{1}};

// REQUIRES: it is live or was deleted.
const Texts& last_texts(const Entry& entry) { return entry.live ? entry.live->texts : entry.note->texts_when_gone; }

std::vector<Texts> texts_of(const Entries& entries) {
  std::set<Texts> texts;
  for (const Entry* entry : entries) {
    texts.insert(last_texts(*entry));
  }
  return {texts.begin(), texts.end()};
}

// Nothing if they differ, or if there are none.
std::optional<std::string> shared_text(const Entries& entries, size_t text) {
  const auto agrees = [&](const Entry& entry) { return last_texts(entry)[text] == last_texts(*entries.front())[text]; };
  return !entries.empty() && all(entries, agrees) ? std::optional(last_texts(*entries.front())[text]) : std::nullopt;
}

bool was_deleted(const Entry& entry) { return !entry.live && entry.note && entry.note->is_gone; }

// Its file may return, and find it as if it had stayed.
bool awaits_return(const Entry& entry) { return was_deleted(entry) && !entry.is_removed(); }

// Another picture has taken its name.
bool was_replaced(const Entry& entry) {
  return entry.ending == Ending::replaced && !was_deleted(entry) && !(entry.note && entry.note->is_moving);
}

uint64_t run_of_deletion(const Entry& entry) { return entry.note->last_run(); }

Entries joined(Entries entries, const Entries& more) {
  entries.insert(entries.end(), more.begin(), more.end());
  return entries;
}

class FileListing {
 public:
  FileListing(Situation& now, const File& file)
      : now_(now), file_(file), name_(now.name_of(file)), earlier_(now.earlier_images(file)) {
    for (const Page& page : file.pages) {
      if (const Entry& entry = now.entry_of(file, page); entry.live) {
        kept_.push_back(&entry);
      }
    }
  }

  std::vector<Write> plan() {
    if (now_.run.replace) {
      require_name_of_one_work();
      require_sound_file();
    }
    std::optional<Doubt> doubt;
    for (const Page& page : file_.pages) {
      try {
        if (now_.file_with({name_, page.id}) == &file_ && now_.run.is_for(page.id)) {
          list(page);
        }
      } catch (const Doubt& of_page) {
        doubt = doubt.value_or(of_page);
        if (doubt->kind == of_page.kind && doubt->choices == of_page.choices) {
          doubt->pages.push_back(page.id);
        }
      }
    }
    if (doubt) {
      throw Doubt(*doubt);
    }
    std::ranges::stable_partition(writes_, [](const Write& write) { return write.kind == Write::Kind::note; });
    return writes_;
  }

 private:
  bool is_ours(const Entry& entry) const { return Situation::is_ours(entry, file_); }
  Entries with_this_name(const Entries& entries) const {
    return those(entries, [&](const Entry& entry) { return entry.key.name == name_; });
  }
  Entries like(const Page& page, const Entries& entries) const {
    return those(entries, [&](const Entry& entry) { return now_.is_like(file_, page, entry); });
  }
  bool is_held(const Entry& entry) const { return now_.is_held(entry.key.image); }
  bool is_one_of_its_pages(const Entry& entry) const {
    return std::ranges::any_of(file_.pages, [&](const Page& page) { return page.is(entry.key.image); });
  }

  bool was_ours(const Entry& entry) const {
    return is_ours(entry) ||
           (entry.note && std::ranges::count(entry.note->claims, file_.collection, &Claim::collection) > 0);
  }

  // Whether one of `kin` has surely been listed since it was deleted, and so has a later word on its texts.
  // Another folder has no word on those of this one.
  bool is_outdated(const Entry& deleted, const Entries& kin) const {
    return deleted.note->gone_since != 0 && any(kin, [&](const Entry& other) {
             return other.note && other.was_listed() && (was_ours(other) || !was_ours(deleted)) &&
                    (deleted.note->is_moving ? run_of_deletion(other) : other.note->since) > run_of_deletion(deleted);
           });
  }

  void require_name_of_one_work() const {
    if (file_.naming == Naming::name_column && !earlier_.empty()) {
      throw Doubt{.kind = Kind::name_column};
    }
    const auto is_from_same_file = [&](const Entry& entry) {
      return entry.note && earlier_.front()->note && entry.note->place == earlier_.front()->note->place;
    };
    if (file_.naming == Naming::listing_name_column && earlier_.size() > 1 && !all(earlier_, is_from_same_file)) {
      throw Doubt{.kind = Kind::name_of_several};
    }
  }

  uint64_t first_noted(ImageId image) const { return std::min(now_.holdings.first_noted(image), now_.run.number); }

  // Damage keeps a file's length, and makes no picture that was known before the sound one.
  void require_sound_file() const {
    for (const Entry* old : earlier_) {
      const auto is_damaged = [&](const Page& page) {
        return first_noted(page.id) > first_noted(old->key.image) &&
               (file_.is_compressed || now_.likeness.compare(page.id, old->key.image).shares_features);
      };
      if (!now_.run.force && old->note && old->note->file_bytes == file_.bytes && !is_held(*old) &&
          std::ranges::any_of(file_.pages, is_damaged)) {
        throw Doubt{.kind = Kind::damaged, .other = old->key};
      }
    }
  }

  // It may be a placeholder, or damaged beyond recognition. Nothing is written for it, so the sound file finds all as
  // it was. Files move between folders, which only their listings elsewhere show; a URL's picture does not.
  void require_copy_of_earlier_image() const {
    const auto would_be_lost = [&](const Entry& old) {
      const bool is_elsewhere = is_held(old) || those(now_.holdings.of(old.key.image), &Entry::is_live).size() > 1;
      return old.note && !old.note->is_moving && (file_.is_remote || !is_elsewhere) && !now_.has_page_like(file_, old);
    };
    if (now_.run.replace && !now_.run.is_vouched_for() && kept_.empty() && !earlier_.empty() &&
        all(earlier_, would_be_lost)) {
      throw Doubt{.kind = Kind::no_copy, .other = earlier_.front()->key};
    }
  }

  // Under its present id or a former one.
  bool has_its_file(const Entry& entry) const {
    return std::ranges::any_of(now_.files_named(entry.key.name), [&](const File* file) {
      return std::ranges::any_of(file->pages, [&](const Page& page) { return page.is(entry.key.image); });
    });
  }

  // Whether it looks like an image that the file has had, and that is listed or was deleted.
  bool continues_earlier_scan(const Page& page) {
    const Entries own =
        those(now_.holdings.named(name_), [&](const Entry& one) { return may_be_earlier_image(one, file_); });
    return !like(page, joined(earlier_, deleted_last(page, own))).empty();
  }

  // It stood for the whole file, while the pages that were passed over had no listing. `origins` are the listings that
  // the page has moved or returned from.
  void follow_first_page(const Page& page, const Entries& entries, const Entries& origins, Listing& listing) {
    const auto was_one_of_all_pages = [](const Entry& origin) {
      return origin.note && origin.note->pages > 1 && origin.note->features_version >= vision::kFeaturesVersion;
    };
    if (&page == &file_.pages.front()) {
      first_page_ = listing;
      shares_first_texts_ = kept_.empty() && earlier_.empty() && !any(origins, was_one_of_all_pages);
    } else if (first_page_ && page.was_passed_over && !any(entries, &Entry::was_listed) && origins.empty() &&
               !continues_earlier_scan(page) && like(page, now_.shared_earlier_images(file_)).empty()) {
      listing.is_withdrawn |= first_page_->is_withdrawn;
      listing.texts = shares_first_texts_ ? first_page_->texts : listing.texts;
    }
  }

  void list(const Page& page) {
    const Key key{name_, page.id};
    const Entry& own = now_.holdings.at(key);
    const Entries entries = now_.entries_of(page);
    const Entries sources = those(entries, [&](const Entry& entry) {
      return &entry != &own && entry.live &&
             (entry.key.name == name_ || (is_ours(entry) && now_.is_loose(entry) && !has_its_file(entry)));
    });
    if (!own.live && !now_.run.is_vouched_for() && stays_out(page, entries, sources)) {
      note_removal(page, entries);
      return;
    }
    if (!own.live && file_.is_borrowed) {
      throw Doubt{.kind = Kind::page_after_undo_file};
    }
    if (sources.empty()) {
      require_copy_of_earlier_image();
    }
    const bool is_settled = own.live && is_ours(own);
    const Entries deleted = own.live || !sources.empty() ? Entries() : deleted_listings_of(page, entries);
    Listing listing = listing_for(page, entries, is_settled ? moving(sources) : sources, deleted);
    follow_first_page(page, entries, joined(sources, deleted), listing);
    if (!own.live) {
      require_same_document(listing, sources);
      require_texts_of_original(page, entries, deleted, listing.texts);
    }
    if (!is_settled) {
      begin_moves(sources, listing);
    }
    mark_as_moving(those(deleted, [&](const Entry& entry) { return &entry != &own && was_ours(entry); }));
    if (own.live && own.live->state == Listing::State::saved) {
      erase_taken_texts(page, entries);
    }
    note(key, note_for(page, own, listing.is_withdrawn));
    if (own.live != listing || file_.must_be_sent) {
      writes_.push_back({.kind = Write::Kind::put,
                         .file = now_.place_of(file_),
                         .key = key,
                         .listing = listing,
                         .continues = own.live ? std::set<Key>() : continued_by(page, sources),
                         .kept_texts = deleted.empty() ? std::nullopt : std::optional(texts_of(deleted).back())});
    }
  }

  std::set<Key> continued_by(const Page& page, const Entries& sources) const {
    const Entries scans = sources.empty() ? like(page, joined(earlier_, now_.shared_earlier_images(file_))) : Entries();
    std::set<Key> keys;
    // The pages of a document may all look alike.
    for (const Entry* entry : scans.size() > 1 && file_.pages.size() > 1 ? sources : joined(sources, scans)) {
      keys.insert(entry->key);
    }
    return keys;
  }

  // Or else a text that the user clears or removes later could come back from there.
  void erase_taken_texts(const Page& page, const Entries& entries) {
    const Entries deleted = those(joined(entries, now_.holdings.named(name_)),
                                  [&](const Entry& entry) { return awaits_return(entry) && was_ours(entry); });
    for (const Entry* taken : like(page, moving(deleted))) {
      Note moved = *taken->note;
      moved.is_gone = false;
      moved.texts_when_gone = {};
      note(taken->key, moved);
    }
  }

  // So that its rescans are known, though it was removed before any sync had noted it, or before its folder moved.
  void note_removal(const Page& page, const Entries& entries) {
    for (const Entry* removed : those(entries, &Entry::is_removed)) {
      const Key key{name_, removed->key.image};
      const bool is_noted =
          any(now_.holdings.of(key.image), [](const Entry& one) { return one.note && one.note->pages > 0; });
      if (removed->key == key ? !is_ours(*removed) : !is_noted) {
        Note ours = note_for(page, *removed, removed->note && removed->note->is_withdrawn);
        ours.features_version -= key.image == page.id ? 0 : 1;
        note(key, ours);
      }
    }
  }

  static Entries moving(const Entries& sources) {
    return those(sources, [](const Entry& entry) { return entry.note && entry.note->is_moving; });
  }

  // `entries` are the page's own, and `sources` the listings that it may have moved from.
  bool stays_out(const Page& page, const Entries& entries, const Entries& sources) {
    const Entries removed = those(entries, &Entry::is_removed);
    const auto has_this_name = [&](const Entry& entry) { return entry.key.name == name_ && entry.was_listed(); };
    const bool is_listed = any(entries, &Entry::is_live);
    const Entries deleted = is_listed ? Entries() : deleted_last(page, entries);
    if (!with_this_name(is_listed ? those(entries, awaits_return) : deleted).empty()) {
      return false;
    }
    if (const Entries origins = joined(sources, deleted); !origins.empty()) {
      const auto has_no_file = [&](const Entry& entry) { return is_ours(entry) && !has_its_file(entry); };
      if (sources.empty() && any(removed, has_this_name)) {
        return true;
      }
      if (any(removed, has_this_name) || any(removed, has_no_file) || (sources.empty() && !removed.empty())) {
        throw Doubt{.kind = Kind::removed_twin, .other = origins.front()->key};
      }
      return false;
    }
    if (is_listed) {
      if (!removed.empty() && !any(removed, [&](const Entry& one) { return is_ours(one) || has_this_name(one); })) {
        throw Doubt{.kind = Kind::removed_elsewhere};
      }
      return !removed.empty();
    }
    const bool is_all_removed =
        kept_.empty() && ((file_.former_id_of_all && now_.holdings.at({name_, *file_.former_id_of_all}).is_removed()) ||
                          (page.was_passed_over && any(now_.entries_of(file_.pages.front()), &Entry::is_removed) &&
                           !continues_earlier_scan(page)));
    if (!removed.empty() || was_replaced_from_elsewhere(entries) || is_all_removed || is_rescan_of_removed(page)) {
      return true;
    }
    // The file may have been mended. Or it is stale, and what replaced it was its redacted copy.
    if (any(with_this_name(entries), was_replaced)) {
      throw Doubt{.kind = Kind::replaced_before};
    }
    return false;
  }

  // A stale file must not undo that. But what the file itself has shown since, such as damage, gives way again.
  bool was_replaced_from_elsewhere(const Entries& entries) const {
    return any(with_this_name(entries), was_replaced) && !any(now_.holdings.named(name_), [&](const Entry& successor) {
             return successor.note && (successor.live || awaits_return(successor)) && !is_one_of_its_pages(successor) &&
                    may_be_earlier_image(successor, file_) &&
                    (is_ours(successor) || successor.note->place == file_.place);
           });
  }

  // Those that --delete has ended, unless the user has removed a lookalike of the page that came after them.
  Entries deleted_last(const Page& page, const Entries& entries) {
    return those(entries, [&](const Entry& entry) {
      return awaits_return(entry) && !any(now_.lookalikes(file_, page), [&](const Entry& other) {
               return other.is_removed() && other.note && other.note->since >= run_of_deletion(entry);
             });
    });
  }

  // A rescan has two signs, its name and its look.
  bool is_rescan_of_removed(const Page& page) {
    const bool continues = continues_earlier_scan(page);
    if (continues && file_.pages.size() == 1) {
      return false;
    }
    const Entries named = those(now_.holdings.named(name_), [&](const Entry& entry) {
      return entry.is_removed() && (is_ours(entry) || may_be_earlier_image(entry, file_));
    });
    const Entries alike = those(now_.lookalikes(file_, page), &Entry::is_removed);
    if (!continues && any(named, [&](const Entry& entry) { return std::ranges::count(alike, &entry) > 0; })) {
      return true;
    }
    // One that has no note has no look either, and may be what any page continues.
    const Entries missing = those(named, [&](const Entry& one) { return !is_held(one) && !(continues && one.note); });
    if (!alike.empty() || !missing.empty()) {
      throw Doubt{.kind = Kind::like_removed, .other = (alike.empty() ? missing : alike).front()->key};
    }
    return false;
  }

  // Leaves out pages of other documents, so that a cover sheet follows its own.
  Entries of_this_document(const Entries& entries) const {
    const auto is_here = [&](const Entry& entry) { return !entry.live || is_one_of_its_pages(entry); };
    return those(entries, [&](const Entry& entry) {
      return entry.key.name == name_ || (entry.note ? entry.note->pages : file_.pages.size()) == 1 ||
             all(now_.holdings.named(entry.key.name), is_here);
    });
  }

  // The listings whose texts the page has, which must therefore agree.
  Entries donors_of(const Page& page, const Entries& copies, const Entries& sources) const {
    const Entry& own = now_.entry_of(file_, page);
    if (own.live && (is_ours(own) || now_.run.is_vouched_for())) {
      return {&own};
    }
    Entries donors = of_this_document(sources);
    if (donors.empty() && !sources.empty() && file_.pages.size() > 1) {
      // Another document has taken this one's name, and with it the listing of the page that they share.
      donors = those(of_this_document(copies), [&](const Entry& one) { return is_ours(one) && one.note->pages > 1; });
    }
    if (donors.empty()) {
      donors = sources;
    }
    if (own.live) {
      donors.push_back(&own);
    }
    return donors;
  }

  // The listings of a document that has gained this page and lost none.
  Entries pages_joined_by(const Page& page) const {
    const auto has_other_heir = [&](const Entry& entry) {
      return !now_.is_like(file_, page, entry) && now_.has_page_like(file_, entry);
    };
    if (file_.pages.size() == 1 || !all(earlier_, has_other_heir)) {
      return {};
    }
    Entries pages = earlier_;
    std::ranges::copy(kept_, std::back_inserter(pages));
    return pages;
  }

  bool has_needed_text(const Entry& entry) const {
    return std::ranges::any_of(left_out(file_), [&](size_t text) { return !last_texts(entry)[text].empty(); });
  }

  // Those whose pictures no file or listing has, and on whose texts there is no later word.
  Entries deleted_lookalikes(const Page& page, const Entries& entries) {
    return those(now_.lookalikes(file_, page), [&](const Entry& entry) {
      return awaits_return(entry) && !is_held(entry) && !any(now_.holdings.of(entry.key.image), &Entry::is_live) &&
             !is_outdated(entry, joined(entries, now_.holdings.of(entry.key.image))) &&
             !is_outdated(entry, like(page, joined(now_.holdings.named(entry.key.name), now_.holdings.named(name_))));
    });
  }

  // What --delete has ended of the page and its earlier scans, whose texts it gets. A look alone only raises a doubt.
  Entries deleted_listings_of(const Page& page, const Entries& entries) {
    Entries same = those(entries, [&](const Entry& entry) {
      return awaits_return(entry) &&
             ((entry.key.name == name_ && was_ours(entry) && !entry.note->is_moving) || !is_outdated(entry, entries));
    });
    const bool is_listed = any(entries, &Entry::is_live);
    if (is_listed || !with_this_name(same).empty()) {
      same = with_this_name(same);
    }
    if (is_listed || !like(page, earlier_).empty()) {
      return same;
    }
    const Entries alike = deleted_lookalikes(page, entries);
    const Entries scans = those(alike, [&](const Entry& scan) {
      return (scan.key.name == name_ && (may_be_earlier_image(scan, file_) ||
                                         std::ranges::count(scan.note->claims, file_.place, &Claim::place) > 0)) ||
             any(same, [&](const Entry& own) {
               return own.key.name == scan.key.name && own.note->place == scan.note->place;
             });
    });
    const Entries owed = those(alike, [&](const Entry& entry) { return has_needed_text(entry); });
    if (same.empty() && !owed.empty() && !now_.run.force) {
      require_clear_origin(page, scans, owed);
    }
    return joined(same, scans);
  }

  // `scans` have the page's name and look, and `owed` at least its look. A listing whose file has only just gone may be
  // a scan that came between those and the page, so its texts are offered first.
  void require_clear_origin(const Page& page, const Entries& scans, const Entries& owed) {
    const Entries later = those(now_.loose_lookalikes(file_, page), [&](const Entry& loose) {
      const auto has_its_texts = [&](const Entry& scan) {
        return std::ranges::all_of(left_out(file_), [&](size_t text) {
          return loose.live->texts[text].empty() || loose.live->texts[text] == last_texts(scan)[text];
        });
      };
      return loose.key.name != name_ && has_needed_text(loose) && !any(scans, has_its_texts);
    });
    if (!scans.empty() && later.empty()) {
      return;
    }
    std::vector<Texts> choices = texts_of(later);
    for (const Texts& texts : texts_of(scans.empty() ? owed : scans)) {
      if (std::ranges::count(choices, texts) == 0) {
        choices.push_back(texts);
      }
    }
    throw Doubt{.kind = Kind::like_deleted, .other = (later.empty() ? owed : later).front()->key, .choices = choices};
  }

  // --delete spares a listing whose renamed rescan lacks its texts, but ends both if the rescan is missing too.
  // `deleted` are the listings from which the page returns with these `texts`.
  void require_texts_of_original(const Page& page, const Entries& entries, const Entries& deleted, const Texts& texts) {
    if (deleted.empty() || now_.run.force || any(entries, &Entry::is_live)) {
      return;
    }
    for (const Entry* original : deleted_lookalikes(page, entries)) {
      const auto is_no_older_and_went_with_it = [&](const Entry& own) {
        return own.note->gone_since != 0 && own.note->gone_since == original->note->gone_since &&
               first_noted(own.key.image) >= first_noted(original->key.image);
      };
      Texts inherited = texts;
      for (const size_t text : left_out(file_)) {
        inherited[text] = texts[text].empty() ? last_texts(*original)[text] : texts[text];
      }
      if (inherited != texts && any(deleted, is_no_older_and_went_with_it)) {
        throw Doubt{.kind = Kind::deleted_with_original, .other = original->key, .choices = {inherited, texts}};
      }
    }
  }

  Listing listing_for(const Page& page, const Entries& entries, const Entries& sources, const Entries& deleted) {
    const auto is_page = [&](const Entry& entry) { return page.is(entry.key.image); };
    const Entries copies = those(entries, &Entry::is_live);
    const Entries donors = joined(donors_of(page, copies, sources), those(deleted, is_page));
    const Entries scans = joined(those(deleted, std::not_fn(is_page)), like(page, now_.shared_earlier_images(file_)));
    const Entries models = !donors.empty()   ? donors
                           : !copies.empty() ? of_this_document(copies)
                           : scans.empty()   ? pages_joined_by(page)
                                             : Entries();
    Listing listing{.name = file_.name};
    for (size_t text = 0; text < listing.texts.size(); ++text) {
      std::optional<std::string> chosen = file_.given[text] ? file_.given[text] : shared_text(models, text);
      if (!chosen && !donors.empty()) {
        throw Doubt{.kind = Kind::two_sets_of_texts, .choices = texts_of(models)};
      }
      // As in a replacement, earlier scans give only what the page lacks.
      const Entries givers = those(scans, [&](const Entry& scan) { return !last_texts(scan)[text].empty(); });
      if (!file_.given[text] && chosen.value_or("").empty() && !givers.empty()) {
        chosen = shared_text(givers, text);
        if (!chosen) {
          throw Doubt{.kind = Kind::two_sets_of_texts, .choices = texts_of(givers)};
        }
      }
      listing.texts[text] = chosen.value_or("");
    }
    const auto inherits_withdrawal = [&] {
      return copies.empty() ? continues_withdrawn_image(page)
                            : any(donors.empty() ? copies : donors, is_withdrawn) || any(moving(sources), is_withdrawn);
    };
    listing.is_withdrawn = now_.run.no_thumbnails || (!now_.run.restores_thumbnails() && inherits_withdrawal());
    return listing;
  }

  // For a picture that is listed nowhere.
  bool continues_withdrawn_image(const Page& page) {
    const Entries scans = like(page, earlier_);
    const auto has_taken_it_along = [&](const Entry& old) {
      return std::ranges::any_of(now_.holders_of(old.key.image), [&](const File* holder) {
        const Entry& home = now_.holdings.at({now_.name_of(*holder), old.key.image});
        return !home.live || is_withdrawn(home);
      });
    };
    const auto leaves_it_to_the_name = [&](const Entry& old) {
      return is_withdrawn(old) && (file_.pages.size() == 1 || !old.note) && !has_taken_it_along(old);
    };
    if (any(scans, is_withdrawn) || any(earlier_, leaves_it_to_the_name)) {
      return true;
    }
    // The file's own earlier scan is a later word on it than any listing that has ended.
    const Entries own_endings = those(now_.entries_of(page), [](const Entry& entry) { return entry.ended_withdrawn; });
    return any(joined(now_.lookalikes(file_, page), own_endings), [&](const Entry& entry) {
      const bool was_withdrawn = entry.ended_withdrawn || (entry.note && entry.note->is_withdrawn);
      return entry.live ? is_withdrawn(entry) : scans.empty() && was_withdrawn;
    });
  }

  // The pages that are listed already may be a cover sheet, with the texts of the document that had this name.
  void require_same_document(const Listing& arrival, const Entries& sources) const {
    const bool has_left = any(earlier_, [&](const Entry& old) { return now_.is_loose(old) && is_held(old); });
    const bool has_come = any(sources, [&](const Entry& source) { return source.key.name != name_; });
    const bool is_resumed = has_come && moving(sources).size() == sources.size();
    const auto has_other_texts = [&](const Entry& page) {
      return std::ranges::any_of(left_out(file_), [&](size_t text) {
        return !page.live->texts[text].empty() && page.live->texts[text] != arrival.texts[text];
      });
    };
    if ((has_left || has_come) && !is_resumed && any(kept_, has_other_texts)) {
      throw Doubt{.kind = Kind::shared_page,
                  .choices = {arrival.texts, those(kept_, has_other_texts).front()->live->texts}};
    }
  }

  // Of twins with different texts, a file that is given alone stands for one at most.
  void begin_moves(const Entries& sources, const Listing& listing) {
    Entries left = those(sources, [&](const Entry& source) { return source.live->texts == listing.texts; });
    if (left.empty() && (!now_.run.is_alone || texts_of(sources).size() == 1)) {
      left = sources;
    }
    mark_as_moving(those(left, [&](const Entry& source) { return source.key.name != name_; }));
  }

  void mark_as_moving(const Entries& entries) {
    for (const Entry* entry : entries) {
      Note moving = *entry->note;
      moving.is_moving = true;
      if (was_deleted(*entry) && moving.gone_since == 0) {
        moving.gone_since = now_.run.number - 1;
      }
      note(entry->key, moving);
    }
  }

  // Several folders of one command may have the page under this name.
  std::vector<Claim> claims_for(const Page& page, const Entry& own) const {
    const bool starts_afresh =
        !own.note || now_.run.takes_over || (own.ending == Ending::replaced && !own.note->is_returning);
    std::vector<Claim> claims = starts_afresh ? std::vector<Claim>() : own.note->claims;
    bool has_further = std::erase(claims, kFurtherClaims) > 0;
    size_t holders = 0;
    for (const File* file : now_.holders_of(page.id)) {
      if (now_.name_of(*file) != name_ || ++holders > kMostClaims) {
        continue;
      }
      const Claim fresh{file->collection, file->manifest, file->place};
      // A sync without a manifest adds nothing to the word of one with it.
      const auto covers_it = [&](const Claim& claim) {
        return claim.collection == fresh.collection && fresh.manifest == Place{} && !claim.has_lapsed;
      };
      const auto same = std::ranges::find_if(claims, [&](const Claim& claim) {
        return claim.collection == fresh.collection && (claim.manifest == fresh.manifest || claim.manifest == Place{});
      });
      if (same != claims.end()) {
        *same = fresh;
      } else if (std::ranges::none_of(claims, covers_it)) {
        claims.insert(claims.begin(), fresh);
      }
    }
    has_further |= std::max(holders, claims.size()) > kMostClaims;
    claims.resize(std::min(claims.size(), kMostClaims));
    if (has_further) {
      claims.push_back(kFurtherClaims);
    }
    return claims;
  }

  Note note_for(const Page& page, const Entry& own, bool is_withdrawn) const {
    const bool is_borrowed = file_.is_borrowed && own.live && own.note;
    // What its ending means must last until the listing has been saved again.
    const Note ending = own.note && !(own.live && own.live->state == Listing::State::saved) ? *own.note : Note();
    return {.collection = is_borrowed ? own.note->collection : file_.collection,
            .place = file_.place,
            .file_bytes = file_.bytes,
            .since = own.note && !was_replaced(own) ? own.note->since : now_.run.number,
            .pages = static_cast<uint32_t>(file_.pages.size()),
            .features_version = vision::kFeaturesVersion,
            .is_withdrawn = is_withdrawn,
            .is_moving = ending.is_moving,
            .is_gone = ending.is_gone,
            .texts_when_gone = ending.is_gone && !own.is_removed() ? ending.texts_when_gone : Texts(),
            .claims = is_borrowed ? own.note->claims : claims_for(page, own),
            .gone_since = ending.is_gone ? ending.gone_since : 0,
            .subfolders = file_.subfolders,
            .is_returning = own.ending == Ending::replaced};
  }

  void note(Key key, const Note& note) {
    if (now_.holdings.at(key).note != note) {
      writes_.push_back({.kind = Write::Kind::note, .file = now_.place_of(file_), .key = key, .note = note});
    }
  }

  Situation& now_;
  const File& file_;
  const NameTag name_;
  const Entries earlier_;
  // Its pages that are listed under its name already.
  Entries kept_;
  std::optional<Listing> first_page_;
  bool shares_first_texts_ = false;
  std::vector<Write> writes_;
};

}  // namespace

std::vector<Write> list_file(Situation& now, const File& file) { return FileListing(now, file).plan(); }

}  // namespace mosaic::app::client::sync
