// What `mosaic publish` does, as a pure function of the files and of what the network holds. docs/commands.md has the
// rules as users see them, and journal/sync-as-a-plan.md the reasons.
#pragma once

#include <functional>
#include <span>

#include "app/client/sync/holdings.h"
#include "app/client/sync/likeness.h"

namespace mosaic::app::client::sync {

// By the manifest or a flag. One that is left out keeps its value.
using GivenTexts = std::array<std::optional<std::string>, std::tuple_size_v<Texts>>;

enum class Naming : uint8_t {
  // Files in different folders may have one name.
  path,
  // Several files of this command or its manifest have it.
  shared,
  option,
  // A manifest may give one name to unrelated works.
  listing_name_column,
  // This one may not be meant for listings at all, and hold kinds of object.
  name_column,
};

struct Page {
  ImageId id;
  // Those that earlier versions of the features gave it. They count as the page itself.
  std::vector<ImageId> former_ids;
  // The entries of those ids that are other files'.
  std::set<Key> strangers;
  // Version 4 of the features may have taken it for a level of a pyramid, which a removal or withdrawal would have
  // missed.
  bool was_passed_over = false;

  bool is(ImageId image) const;
};

struct File {
  std::string name;
  Naming naming = Naming::path;
  GivenTexts given;
  Collection collection{};
  Place place{};
  // Of the one that has its row, or zero.
  Place manifest{};
  // As in its notes.
  std::vector<uint64_t> subfolders;
  uint64_t bytes = 0;
  bool is_remote = false;
  // It is a URL of an undo file, which puts texts back and leaves the listing to the manifests that have it.
  bool is_borrowed = false;
  // Another picture in its format would hardly have the same length.
  bool is_compressed = false;
  // None if it was not read.
  std::vector<Page> pages;
  // It was read, and has no features.
  bool is_blank = false;
  // What earlier versions took for further pages.
  std::vector<ImageId> dropped_pages;
  // What stood for all its pages, before each was an image.
  std::optional<ImageId> former_id_of_all;
  // The images that have or had its name, have a thumbnail without a note, and are copies of its pages by a search.
  std::set<ImageId> unnoted_copies;
  // Even if it is unchanged.
  bool must_be_sent = false;
  // It still holds its pictures, but nothing is written for it.
  bool has_failed = false;

  bool has_chosen_name() const { return naming != Naming::path && naming != Naming::shared; }
};

struct Run {
  bool replace = false;
  bool force = false;
  bool no_thumbnails = false;
  // The claims of other folders and manifests end.
  bool takes_over = false;
  // The user gave this one file, and so says "yes, this one".
  bool is_alone = false;
  // The user says that these belong to the files whose names they have or had. Nothing else tells an earlier scan
  // without a note from another folder's version of the same work.
  std::set<ImageId> earlier_scans;
  // If there are any, the texts and the "yes" are for these alone, and all other pages stay as they are.
  std::set<ImageId> only_pages;
  // Above that of every note.
  uint64_t number = 0;
  // Whether a live and noted listing may belong to a file that is there, and was not read.
  std::function<bool(const Entry&)> is_of_unread_file;

  bool is_for(ImageId page) const { return only_pages.empty() || only_pages.contains(page); }
  bool is_vouched_for() const { return is_alone || force; }
  // With --replace, --force may only be meant to say that the file is sound.
  bool restores_thumbnails() const { return force && !replace && !no_thumbnails; }
};

struct Write {
  enum class Kind : uint8_t { note, put, withdraw, end };
  enum class Cause : uint8_t { replaced, moved, former_id };

  Kind kind{};
  // The place of the file for which it is made.
  size_t file = 0;
  Key key;
  Note note;
  Listing listing;
  // A put ends this image's listing of the same name with it.
  std::optional<ImageId> replaces;
  // Why a listing ends, if one does.
  Cause cause{};
  // A put is void if the user has removed one of these listings since they were read, or edits one before it is sent.
  std::set<Key> continues;
  // Those that --delete has kept for the listing that a put brings back.
  std::optional<Texts> kept_texts;

  std::optional<Key> ended_key() const;
  void apply_to(Holdings& holdings) const;
};

// Why a file fails.
struct Doubt {
  enum class Kind : uint8_t {
    damaged,
    no_copy,
    replaced_before,
    removed_twin,
    removed_elsewhere,
    like_removed,
    like_deleted,
    deleted_with_original,
    page_after_undo_file,
    two_sets_of_texts,
    shared_page,
    name_column,
    name_of_several,
    unnoted_earlier,
    unnoted_thumbnail,
    earlier_in_other_file,
    lost_page,
    other_picture,
  };

  Kind kind{};
  // The listing that stays because of it, or the removed one.
  std::optional<Key> other;
  // The file's pages that are in doubt, if only some are.
  std::vector<ImageId> pages;
  // The texts that the file might rightly have.
  std::vector<Texts> choices;
  // The place of another file that holds the picture of `other`. The choices are then for that file.
  std::optional<size_t> holder;
};

// Each stage is saved before the next. Within one, a file's writes keep their order, and files are independent.
// A plan may break off after any write: nothing is lost, and the next plan goes on from there.
using Stage = std::vector<Write>;

struct Plan {
  std::vector<Stage> stages;
  // These two are by the file's place.
  std::map<size_t, std::vector<Doubt>> doubts;
  // Other names of its pictures, which it may have had, and which the plan cannot end.
  std::map<size_t, std::set<Key>> leftovers;
};

// It tries its writes out on the holdings, and leaves them as they were.
Plan make_plan(std::span<const File> files, Holdings& holdings, const Run& run, Likeness& likeness);

// The images whose rescans matter under any name, since they were or may have been removed or withdrawn.
std::vector<ImageId> watched_images(const Holdings& holdings, const Run& run);
// Whether a listing of the file's name is the file's to replace, and no namesake from elsewhere.
bool may_be_earlier_image(const Entry& entry, const File& file);

}  // namespace mosaic::app::client::sync
