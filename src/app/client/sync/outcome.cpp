#include "app/client/sync/outcome.h"

#include <fmt/format.h>

#include <algorithm>

#include "app/client/output.h"

namespace mosaic::app::client::sync {
namespace {

bool overwrites(const File& file, const Listing& listing, size_t text) {
  return file.given[text] && !listing.texts[text].empty() && listing.texts[text] != *file.given[text];
}

std::string lines_for_what_stays(const Json& result) {
  std::string text;
  for (const Json& id : result.value("skipped_page_ids", Json::array())) {
    text += fmt::format(
        "skipped: {}: its page {} was removed or replaced, or is a rescan of one that was; give the file alone to "
        "publish all its pages\n",
        shown(result["file"]), shown(id));
  }
  for (const Json& listing : result.value("keeps", Json::array())) {
    text += fmt::format("{}: keeps {}  {}: {}\n", shown(result["file"]), shown(listing["id"]),
                        describe_listing(listing), shown(listing["reason"]));
  }
  return text;
}

std::string lines_for_removals(const Json& result) {
  std::string lines;
  for (const Json& listing : result.value("removes", Json::array())) {
    lines += fmt::format("\n  {} {}  {}", result.contains("replaced") ? "replaces" : "would remove",
                         shown(listing["id"]), describe_listing(listing));
  }
  return lines;
}

std::string remarks_on(const Json& result) {
  std::string remarks;
  if (const size_t pages = result.value("page_ids", Json::array()).size(); pages > 0) {
    const size_t skipped = result.value("skipped_page_ids", Json::array()).size();
    remarks +=
        fmt::format("  ({}{} pages, each an image)", skipped > 0 ? fmt::format("{} of ", pages - skipped) : "", pages);
  }
  if (result.contains("frame")) {
    remarks += fmt::format("  (frame {} of {})", result.value("frame", 0), result.value("frames", 0));
  }
  for (const Json& name : result.value("moved_from", Json::array())) {
    remarks += fmt::format("  (in place of its old name {})", shown(name));
  }
  if (result.contains("former_id")) {
    remarks += fmt::format("  (in place of its former id {})", shown(result["former_id"]));
  }
  for (const Json& text : result.value("cleared", Json::array())) {
    remarks += fmt::format("  (clears the {})", shown(text));
  }
  if (const size_t others = result.value("others_of_this_name", 0); others > 0) {
    remarks += fmt::format("  (keeps {} of this name; see --replace)", counted(others, "other image"));
  }
  if (const size_t spared = result.value("unrelated_of_this_name", 0); spared > 0) {
    remarks +=
        fmt::format("  (keeps {} of this name that may have come from elsewhere; give --name to replace those too)",
                    counted(spared, "other image"));
  }
  return remarks;
}

}  // namespace

std::vector<Entry> overwritten_by(const Write& write, const File& file, const Survey& survey) {
  std::vector<Entry> entries;
  if (write.kind == Write::Kind::put) {
    if (Entry& own = entries.emplace_back(survey.at(write.key)); !own.live && write.kept_texts) {
      own.live = {.name = file.name, .texts = *write.kept_texts};
    }
  }
  if (const std::optional<Key> ended = write.ended_key()) {
    entries.push_back(survey.at(*ended));
  }
  std::erase_if(entries, [&](const Entry& entry) {
    bool loses_a_text = false;
    for (size_t text = 0; entry.live && text < file.given.size(); ++text) {
      loses_a_text |= overwrites(file, *entry.live, text);
    }
    return !loses_a_text;
  });
  return entries;
}

void Outcome::add(const Write& write, const File& file, const Survey& survey) {
  if (const std::optional<Key> ended = write.ended_key()) {
    ended_.emplace_back(write.cause, survey.at(*ended));
  }
  has_changed_ |= !ended_.empty() || write.kind == Write::Kind::withdraw ||
                  (write.kind == Write::Kind::put && survey.at(write.key).live != write.listing);
  for (const Entry& entry : overwritten_by(write, file, survey)) {
    for (size_t text = 0; text < file.given.size(); ++text) {
      if (file.given[text] == "" && overwrites(file, *entry.live, text)) {
        cleared_texts_.insert(text);
      }
    }
  }
}

Json Outcome::describe(const File& file, const Survey& survey, const PublishOptions& options) const {
  std::vector<Entry> listed;
  Json pages;
  for (const Page& page : file.pages) {
    pages["page_ids"].push_back(page.id.text());
    if (Entry entry = survey.at({tag_of(file.name), page.id}); entry.live) {
      listed.push_back(std::move(entry));
    } else if (options.only_pages.empty()) {
      pages["skipped_page_ids"].push_back(page.id.text());
    }
  }
  pages = file.pages.size() > 1 ? pages : Json::object();
  if (listed.empty()) {
    Json result{{"status", "skipped"},
                {"message",
                 "it was removed or replaced, or is a rescan of what was removed; giving it alone or with "
                 "--force publishes it again"},
                {"id", file.pages.front().id.text()}};
    result.update(pages);
    result.erase("skipped_page_ids");
    return result;
  }
  const bool has_changed = has_changed_ || options.force;
  Json result{{"status", !has_changed      ? "unchanged"
                         : options.dry_run ? "planned"
                                           : "published"},
              {"name", file.name},
              {"id", listed.front().key.image.text()}};
  result.update(pages);
  if (has_changed) {
    result.update(options.dry_run ? describe_entry(listed.front()) : Json::object());
    describe_changes(file, survey, options, result);
  }
  return result;
}

void Outcome::describe_changes(const File& file, const Survey& survey, const PublishOptions& options,
                               Json& result) const {
  for (const size_t text : cleared_texts_) {
    result["cleared"].push_back(kLabelTexts[text].first);
  }
  Json removes = Json::array();
  std::set<std::string> old_names;
  for (const auto& [cause, entry] : ended_) {
    if (cause == Write::Cause::replaced) {
      removes.push_back(describe_entry(entry));
    } else if (cause == Write::Cause::former_id) {
      result.emplace("former_id", entry.key.image.text());
    } else if (old_names.insert(entry.live->name).second) {
      result["moved_from"].push_back(entry.live->name);
    }
  }
  std::vector<Entry> others = survey.named(tag_of(file.name));
  std::erase_if(others, [&](const Entry& entry) {
    return !entry.live || std::ranges::count(file.pages, entry.key.image, &Page::id) > 0 ||
           (options.replace && may_be_earlier_image(entry, file));
  });
  result[options.replace ? "unrelated_of_this_name" : "others_of_this_name"] = others.size();
  if (options.replace) {
    result["removes"] = removes;
  }
  if (options.replace && !options.dry_run) {
    result["replaced"] = removes.size();
  }
}

Json describe_entry(const Entry& entry) {
  Json described{{"id", entry.key.image.text()}, {"name", entry.live->name}};
  for (size_t text = 0; text < kLabelTexts.size(); ++text) {
    described[kLabelTexts[text].first] = entry.live->texts[text];
  }
  return described;
}

std::string lines_for(const Json& result) {
  const std::string status = result["status"];
  std::string line;
  if (status == "skipped") {
    line = fmt::format("skipped: {}: {}", shown(result["file"]), shown(result["message"]));
  } else if (result.contains("title")) {
    line = describe_listing(result) + remarks_on(result);
  } else if (status == "published" || result.contains("replaced")) {
    line = fmt::format("{}  {}{}", shown(result["id"]), shown(result["name"]), remarks_on(result));
  }
  return (line.empty() ? "" : line + lines_for_removals(result) + "\n") + lines_for_what_stays(result);
}

}  // namespace mosaic::app::client::sync
