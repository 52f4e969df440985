#include "app/client/sync/advice.h"

#include <fmt/format.h>

#include "app/client/output.h"
#include "app/shell_word.h"

namespace mosaic::app::client::sync {
namespace {

using Kind = Doubt::Kind;

// More would only hide the message.
constexpr size_t kMostChoices = 4;
const Texts kNoTexts;
constexpr const char* kSyncItFirst = ". If that is in another folder, sync that first";

// A message is UTF-8, and a path need not be.
std::string word_for(std::string_view text) {
  if (as_utf8(text) == text) {
    return shell_word(text);
  }
  std::string word = "$'";
  for (const unsigned char byte : text) {
    word += fmt::format("\\{:03o}", byte);
  }
  return word + "'";
}

std::string option(std::string_view name, std::string_view value) {
  return fmt::format(" --{}={}", name, word_for(value));
}

std::string unless_usual(std::string_view name, const std::string& value, const std::string& usual = "") {
  return value == usual ? "" : option(name, value);
}

std::string peer_option(const PeerOptions& peer) { return unless_usual("peer", peer.url, PeerOptions().url); }

std::string earlier_scan_options(const std::set<ImageId>& images) {
  std::string options;
  for (const ImageId image : images) {
    options += option("earlier-scan", image.text());
  }
  return options;
}

class Advice {
 public:
  Advice(std::span<const Doubt> doubts, const Selection& selection, size_t position, const PublishOptions& options,
         const PeerOptions& peer)
      : doubts_(doubts),
        doubt_(doubts.front()),
        selection_(selection),
        file_(selection.files[position]),
        path_(selection.inputs[position].path),
        folder_(selection.folders[position]),
        was_vouched_for_(selection.is_one_file() || options.force),
        options_(options),
        peer_(peer) {}

  Json give() {
    const char* all_pages = warning_about_pages();
    switch (doubt_.kind) {
      case Kind::damaged:
        message_ += ". If so, put the sound file back";
        offer(fmt::format("it is sound{}", all_pages), alone() + " --force");
        break;
      case Kind::replaced_before:
        offer(fmt::format("it is to take its place again{}", all_pages), alone(nullptr, false) + " --replace");
        offer("it is to stay out", keep_out());
        break;
      case Kind::removed_twin:
        message_ += ". If it is the removed one, take it out of the folder or settle the other";
        offer(fmt::format("it is the one that you kept{}", all_pages), alone(nullptr, false));
        break;
      case Kind::removed_elsewhere:
      case Kind::like_removed:
        offer(fmt::format("it is to be published{}", all_pages), alone(nullptr, false));
        offer("it is to stay out", keep_out());
        break;
      case Kind::like_deleted:
        offer_choices();
        offer("it is another work", alone(&kNoTexts, false) + only_pages());
        break;
      case Kind::deleted_with_original:
        offer("it is a rescan of that", alone(&doubt_.choices.front(), false) + only_pages());
        offer("it is another work", alone(&doubt_.choices.back(), false) + only_pages());
        break;
      case Kind::page_after_undo_file:
        message_ += "; sync your manifest first, or copy the texts into it";
        break;
      case Kind::two_sets_of_texts:
      case Kind::shared_page:
        offer_choices();
        break;
      case Kind::name_column:
        message_ += ". If each name stands for one work, call it \"listing name\"";
        break;
      case Kind::name_of_several:
        offer("they are all to go",
              fmt::format("mosaic remove{}{} && {}", option("name", file_.name), peer_option(peer_), alone()));
        break;
      case Kind::unnoted_thumbnail:
        message_ += fmt::format(", so {} keeps its thumbnail{}", doubt_.other->image.text(), kSyncItFirst);
        offer(fmt::format("it is this file's earlier scan{}", all_pages), alone() + claims());
        break;
      case Kind::no_copy:
      case Kind::unnoted_earlier:
      case Kind::earlier_in_other_file:
      case Kind::lost_page:
      case Kind::other_picture:
        offer_endings(all_pages);
        break;
    }
    return {{"message", message_}, {"advice", offers_}};
  }

  Json give_for_orphan(const std::string& name) {
    message_ = fmt::format("{} has its look, and lacks its texts", as_utf8(path_));
    if (std::ranges::count(file_.pages, doubt_.pages.front(), &Page::id) == 0) {
      message_ += ". If they are that file's, sync again once it can be read and shows its own picture";
    } else {
      offer("they are that file's", alone(&doubt_.choices.front(), false) + only_pages());
    }
    offer("it is to go with its texts", command_to_remove(doubt_.other->image, name, peer_));
    return {{"message", message_}, {"advice", offers_}};
  }

 private:
  void offer(const std::string& condition, const std::string& command) {
    message_ += fmt::format(". If {}, run `{}`", condition, command);
    offers_.push_back({{"if", condition}, {"run", command}});
  }

  const char* warning_about_pages() const {
    return file_.pages.size() > 1 ? ", and any page that you removed may return" : "";
  }

  // The other pages have their own texts, and may have been removed.
  std::string only_pages() const {
    std::string options;
    for (const ImageId page : file_.pages.size() > 1 ? doubt_.pages : std::vector<ImageId>()) {
      options += option("only-page", page.text());
    }
    return options;
  }

  void offer_choices() {
    const std::string pages = doubt_.kind == Kind::shared_page ? "" : only_pages();
    const std::string reach =
        pages.empty() && file_.pages.size() > 1 ? fmt::format(" for every page{}", warning_about_pages()) : "";
    for (const Texts& texts : std::span(doubt_.choices).first(std::min(doubt_.choices.size(), kMostChoices))) {
      offer((offers_.empty() ? "these are its texts" : "these are") + reach,
            alone(&texts, doubt_.other.has_value()) + pages);
    }
  }

  void offer_endings(const char* all_pages) {
    message_ += fmt::format(", so {} stays", doubt_.other->image.text());
    if (doubt_.kind != Kind::earlier_in_other_file && doubt_.kind != Kind::lost_page) {
      message_ += kSyncItFirst;
    }
    const std::string removal = command_to_remove(doubt_.other->image, file_.name, peer_);
    if (doubt_.kind == Kind::unnoted_earlier) {
      offer(fmt::format("this file takes its place{}", all_pages), alone() + claims());
    } else if (!was_vouched_for_ && options_.replace) {
      const char* condition = doubt_.kind == Kind::lost_page ? "the file is whole" : "this file takes its place";
      offer(fmt::format("{}{}", condition, all_pages), alone());
    }
    if (doubt_.holder) {
      offer("its texts belong to that other file",
            Advice(doubts_, selection_, *doubt_.holder, options_, peer_).alone(&doubt_.choices.front(), false));
    }
    // A file that is not listed yet would have the name of a removed picture.
    offer("it is to go with its texts", doubt_.pages.empty() ? removal : removal + " && " + alone(nullptr, false));
  }

  // A document has had an image for each page.
  std::string claims() const {
    std::set<ImageId> images;
    for (const Doubt& doubt : file_.pages.size() > 1 ? doubts_ : doubts_.first(1)) {
      if (doubt.kind == doubt_.kind && !file_.has_chosen_name()) {
        images.insert(doubt.other->image);
      }
    }
    return earlier_scan_options(images);
  }

  // The user's command, for this file alone. With --replace it also says yes to whatever that would doubt.
  std::string alone(const Texts* texts = nullptr, bool may_replace = true) const {
    std::string command =
        "mosaic publish " + word_for(path_.starts_with('-') ? "./" + path_ : path_) + unless_usual("folder", folder_) +
        unless_usual("iiif", options_.iiif) + unless_usual("name", options_.label.name) +
        unless_usual("name-prefix", options_.name_prefix) + unless_usual("manifest", options_.manifest) +
        unless_usual("encoding", options_.manifest_encoding, PublishOptions().manifest_encoding);
    for (size_t text = 0; text < kLabelTexts.size(); ++text) {
      const auto& [key, field] = kLabelTexts[text];
      if (const auto value = texts != nullptr && !file_.given[text] ? (*texts)[text] : options_.label.*field) {
        command += option(key, *value);
      }
    }
    for (const auto& [is_given, flag] : {std::pair(options_.is_only_encoding, " --only-encoding"),
                                         {options_.is_as_written, " --as-written"},
                                         {options_.no_thumbnails, " --no-thumbnails"},
                                         {options_.replace && may_replace, " --replace"}}) {
      command += is_given ? flag : "";
    }
    for (const std::string& host : options_.allowed_hosts) {
      command += option("allow-host", host);
    }
    return command + peer_option(peer_) + earlier_scan_options(options_.earlier_scans);
  }

  // A twin's picture keeps its other names.
  std::string keep_out() const {
    std::string command = "mosaic remove --keep-out";
    for (const ImageId page : doubt_.pages) {
      command += ' ' + page.text();
    }
    return command + (doubt_.kind != Kind::like_removed ? option("under", file_.name) : "") + peer_option(peer_);
  }

  const std::span<const Doubt> doubts_;
  const Doubt& doubt_;
  const Selection& selection_;
  const File& file_;
  const std::string path_;
  const std::string folder_;
  const bool was_vouched_for_;
  const PublishOptions& options_;
  const PeerOptions& peer_;
  std::string message_ = reason_for(doubt_);
  Json offers_ = Json::array();
};

Json offer_to_remove(const Entry& orphan, const char* reason, const PeerOptions& peer) {
  const std::string command = command_to_remove(orphan.key.image, orphan.live->name, peer);
  return {{"message", fmt::format("{}. If it is to go anyway, run `{}`", reason, command)},
          {"advice", {{{"if", "it is to go anyway"}, {"run", command}}}}};
}

}  // namespace

std::string command_to_remove(ImageId image, const std::string& name, const PeerOptions& peer) {
  return "mosaic remove " + image.text() + option("under", name) + peer_option(peer);
}

Json explain(std::span<const Doubt> doubts, const Selection& selection, size_t position, const PublishOptions& options,
             const PeerOptions& peer) {
  return Advice(doubts, selection, position, options, peer).give();
}

Json explain_possible_rescan(const Entry& orphan, ImageId page, const Texts& texts, const Selection& selection,
                             size_t position, const PublishOptions& options, const PeerOptions& peer) {
  const Doubt doubt{.kind = Kind::like_deleted, .other = orphan.key, .pages = {page}, .choices = {texts}};
  return Advice({&doubt, 1}, selection, position, options, peer).give_for_orphan(orphan.live->name);
}

Json explain_other_claim(const Entry& orphan, bool is_ours, const PeerOptions& peer) {
  return offer_to_remove(
      orphan,
      is_ours ? "another folder or manifest has it too. If this one has taken that one's place, add --take-over"
              : "only another manifest has had it",
      peer);
}

Json explain_missing_copy(const Entry& orphan, const PeerOptions& peer) {
  return offer_to_remove(orphan, "its file or URL is there, and yields no copy of this picture", peer);
}

std::string reason_for(const Doubt& doubt) {
  switch (doubt.kind) {
    case Kind::damaged:
      return "the file shows another picture in just as many bytes, and may be damaged";
    case Kind::no_copy:
      return "it is no copy of the earlier image of this name, and may be a placeholder or damaged";
    case Kind::replaced_before:
      return "its earlier picture is back, which another had replaced";
    case Kind::removed_twin:
      return "you removed one listing of this picture and kept another, and this file may be either";
    case Kind::removed_elsewhere:
      return "you removed this picture under another name";
    case Kind::like_removed:
      return fmt::format("it has the name or the look of {}, which you removed", doubt.other->image.text());
    case Kind::like_deleted:
    case Kind::deleted_with_original:
      return fmt::format("it has the look of {}, whose file is gone, and lacks its texts", doubt.other->image.text());
    case Kind::page_after_undo_file:
      return "it has a page that is not listed, and an undo file lists nothing anew";
    case Kind::two_sets_of_texts:
      return "the picture has several sets of texts";
    case Kind::shared_page:
      return "it shares a page with the document that had its name, and that page has other texts";
    case Kind::name_column:
      return "another image has its name, and a column called \"name\" may give that to unrelated works";
    case Kind::name_of_several:
      return "several other images have its name, and may be unrelated works";
    case Kind::unnoted_earlier:
      return "no sync has seen the earlier image of this name, which may be another folder's";
    case Kind::unnoted_thumbnail:
      return "no sync has seen a copy of this picture that was published under its name, and may be another folder's";
    case Kind::earlier_in_other_file:
      return "another file holds the earlier image of this name, and this one may have to take over its listing";
    case Kind::lost_page:
      return "the file has fewer pages than it had, and may be incomplete";
    case Kind::other_picture:
      return "the earlier image of this name has texts that may not be this picture's";
  }
  return "";
}

}  // namespace mosaic::app::client::sync
