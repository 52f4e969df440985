#include "app/client/sync/situation.h"

namespace mosaic::app::client::sync {
namespace {

using Kind = Doubt::Kind;
using Pages = std::vector<const Page*>;

class Succession {
 public:
  Succession(Situation& now, const File& file, const Entry& old)
      : now_(now), file_(file), old_(old), needed_(left_out(file)), is_held_(now.is_held(old.key.image)) {
    std::erase_if(needed_, [&](size_t text) { return old.live->texts[text].empty(); });
    for (const Page& page : file.pages) {
      if (now.entry_of(file, page).live) {
        listed_.push_back(&page);
      }
    }
  }

  std::vector<Write> plan() {
    if (listed_.empty()) {
      return {};
    }
    if (const Pages same = pages_that([&](const Page& page) { return page.is(old_.key.image); }); !same.empty()) {
      return hand_over(same, Write::Cause::former_id);
    }
    if (std::ranges::count(file_.dropped_pages, old_.key.image) > 0) {
      doubt_if(!are_texts_safe(), Kind::lost_page);
      return hand_over({}, Write::Cause::former_id);
    }
    return hand_over(find_heirs(), Write::Cause::replaced);
  }

 private:
  void doubt_if(bool is_in_doubt, Kind kind) const {
    if (is_in_doubt) {
      throw Doubt{.kind = kind, .other = old_.key};
    }
  }

  template <typename Test>
  Pages pages_that(const Test& test) const {
    Pages pages;
    std::ranges::copy_if(listed_, std::back_inserter(pages), [&](const Page* page) { return test(*page); });
    return pages;
  }

  const Texts& texts_of(const Page& page) const { return now_.entry_of(file_, page).live->texts; }

  bool are_texts_safe() const {
    return !pages_that([&](const Page& page) { return now_.has_texts_of(old_, now_.entry_of(file_, page)); }).empty();
  }

  // A page that the document had beside the earlier image has not taken its place, however alike the two look.
  bool came_later(const Entry& entry) const {
    return now_.file_with(entry.key) != nullptr &&
           (!old_.note || old_.note->pages <= 1 || !entry.note || entry.note->since > old_.note->since);
  }

  // It has come from nowhere, and continues no other image of the name.
  bool is_stranger(const Page& page) const {
    const auto is_continued = [&](const Entry& entry) {
      return now_.file_with(entry.key) == nullptr && may_be_earlier_image(entry, file_) &&
             now_.is_like(file_, page, entry);
    };
    const auto lacks = [&](size_t text) { return texts_of(page)[text].empty(); };
    return came_later(now_.entry_of(file_, page)) && !now_.has_had_another_name(file_, page) &&
           (needed_.empty() || std::ranges::any_of(needed_, lacks)) &&
           !any(now_.holdings.named(old_.key.name), is_continued);
  }

  // Whether all pages had them, so that it does not matter which page takes them from which.
  bool are_texts_of_whole_document() const {
    return all(now_.holdings.named(old_.key.name), [&](const Entry& entry) {
      const auto agrees = [&](size_t text) {
        const std::string& has = entry.live->texts[text];
        return has == old_.live->texts[text] || (has.empty() && came_later(entry));
      };
      return !entry.live || !may_be_earlier_image(entry, file_) || std::ranges::all_of(needed_, agrees);
    });
  }

  // A picture that has vanished from another name may be what this one is a rescan of.
  bool has_rival(const Page& heir) const {
    return any(now_.loose_lookalikes(file_, heir), [&](const Entry& one) { return one.key.name != old_.key.name; });
  }

  // It is live, and no file of this run is about to replace it.
  bool stays(const Entry& entry) const {
    const auto replaces_it = [&](const File* file) { return may_be_earlier_image(entry, *file); };
    return entry.live && (now_.file_with(entry.key) != nullptr ||
                          std::ranges::none_of(now_.files_named(entry.key.name), replaces_it));
  }

  Doubt doubt_about_held_picture() const {
    Doubt doubt{.kind = Kind::earlier_in_other_file, .other = old_.key};
    const File& holder = *now_.holders_of(old_.key.image).front();
    const Entry& home = now_.holdings.at({now_.name_of(holder), old_.key.image});
    if (home.live && holder.pages.size() == 1 && !now_.has_texts_of(old_, home)) {
      doubt.holder = now_.place_of(holder);
      Texts& texts = doubt.choices.emplace_back(home.live->texts);
      for (const size_t text : needed_) {
        texts[text] = old_.live->texts[text];
      }
    }
    return doubt;
  }

  // The pages that take over the texts and the withdrawal. With none, the listing just ends.
  Pages find_heirs() {
    const bool is_vouched_for = now_.run.is_vouched_for();
    // To give the file alone is not enough: whoever does so may not know of another folder's namesake.
    const bool is_claimed = is_vouched_for && now_.is_claimed_by(file_, old_.key.image);
    doubt_if(!old_.note && !is_held_ && !is_claimed, Kind::unnoted_earlier);
    Pages heirs = pages_that(
        [&](const Page& page) { return came_later(now_.entry_of(file_, page)) && now_.is_like(file_, page, old_); });
    const Entries copies = those(now_.holdings.of(old_.key.image), [&](const Entry& one) { return stays(one); });
    if (heirs.empty() && now_.lives_on(old_, copies)) {
      return {};
    }
    if (is_held_ && (!needed_.empty() || copies.empty())) {
      throw doubt_about_held_picture();
    }
    if (heirs.empty() && !is_held_) {
      doubt_if(!is_vouched_for && file_.pages.size() < old_.note->pages, Kind::lost_page);
      doubt_if(!is_vouched_for, Kind::no_copy);
      heirs = file_.pages.size() == 1 && came_later(now_.entry_of(file_, file_.pages.front()))
                  ? listed_
                  : pages_that([&](const Page& page) { return is_stranger(page); });
    }
    if (needed_.empty()) {
      return heirs;
    }
    const bool is_clear = !heirs.empty() && (heirs.size() == 1 || are_texts_of_whole_document()) &&
                          (is_vouched_for || std::ranges::none_of(heirs, [&](auto* one) { return has_rival(*one); }));
    if (!is_clear) {
      doubt_if(!are_texts_safe(), Kind::other_picture);
      needed_.clear();
    }
    return heirs;
  }

  Listing inheritance_of(const Page& heir) const {
    Listing listing = *now_.entry_of(file_, heir).live;
    for (const size_t text : needed_) {
      if (!listing.texts[text].empty() && listing.texts[text] != old_.live->texts[text]) {
        throw Doubt{.kind = Kind::two_sets_of_texts, .other = old_.key, .choices = {texts_of(heir), old_.live->texts}};
      }
      listing.texts[text] = old_.live->texts[text];
    }
    listing.is_withdrawn |= is_withdrawn(old_) && !now_.run.restores_thumbnails();
    return listing;
  }

  std::vector<Write> hand_over(const Pages& heirs, Write::Cause cause) const {
    const size_t file = now_.place_of(file_);
    std::vector<Write> writes;
    if (old_.note && old_.note->is_withdrawn != is_withdrawn(old_)) {
      // The picture may come back under another name.
      writes.push_back({.kind = Write::Kind::note, .file = file, .key = old_.key, .note = *old_.note});
      writes.back().note.is_withdrawn = is_withdrawn(old_);
    }
    for (const Page* heir : heirs) {
      writes.push_back({.kind = Write::Kind::put,
                        .file = file,
                        .key = {old_.key.name, heir->id},
                        .listing = inheritance_of(*heir),
                        .continues = {old_.key}});
    }
    // A peer hands on every text that the heir lacks, and so also an edit that has only just been made.
    if (heirs.size() == 1 && now_.has_texts_of(old_, {.key = writes.back().key, .live = writes.back().listing})) {
      writes.back().replaces = old_.key.image;
    } else {
      writes.push_back({.kind = Write::Kind::end, .file = file, .key = old_.key});
    }
    writes.back().cause = cause;
    return writes;
  }

  Situation& now_;
  const File& file_;
  const Entry& old_;
  // The texts that would be lost with it.
  std::vector<size_t> needed_;
  const bool is_held_;
  Pages listed_;
};

}  // namespace

bool awaits_rescan(const Situation& now, const Entry& old) {
  return std::ranges::any_of(now.files_named(old.key.name), [&](const File* file) {
    return Situation::is_ours(old, *file) && std::ranges::any_of(file->pages, [&](const Page& page) {
             return !now.has_had_another_name(*file, page) && now.is_like(*file, page, old);
           });
  });
}

std::vector<Write> supersede(Situation& now, const File& file, const Entry& old) {
  return Succession(now, file, old).plan();
}

}  // namespace mosaic::app::client::sync
