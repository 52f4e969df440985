#include "tests/app/sync/desk.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "app/client/output.h"
#include "app/client/sync/advice.h"
#include "app/client/sync/notes.h"
#include "app/client/sync/places.h"
#include "app/client/sync/removal_plan.h"
#include "app/client/sync/situation.h"
#include "runtime/hash.h"

namespace mosaic::app::client::sync {
namespace {

const PeerOptions kPeer{.json = true};

// None if the file holds something else.
std::vector<ImageId> pages_in(const std::filesystem::path& file) {
  if (const std::optional<Picture> given = Picture::parse(file.native())) {
    return {given->id()};
  }
  std::vector<ImageId> pages;
  std::ifstream input(file);
  for (std::string word; input >> word && Picture::parse(word);) {
    pages.push_back(Picture::parse(word).value().id());
  }
  return pages;
}

void add_advice(std::string command, Desk::Report& report) {
  for (size_t at = 0; at < command.size(); ++at) {
    if (const std::optional<ImageId> id = ImageId::parse(command.substr(at, 32))) {
      command.replace(at, 32, Picture::of(*id).text());
    }
  }
  report.advice.insert(words_of(command));
}

void note_file(const char* verb, const std::filesystem::path& file, const std::string& message, Desk::Report& report) {
  report.outcome.emplace(verb, as_utf8(file.string()));
  report.messages += message + '\n';
}

void parse(CLI::App& command, Words words) {
  // CLI11 takes "--title=" for an option without a value.
  for (auto word = words.begin(); word != words.end(); ++word) {
    if (word->starts_with("--") && word->ends_with('=')) {
      word->pop_back();
      word = words.emplace(word + 1);
    }
  }
  command.parse(Words(words.rbegin(), words.rend() - 1));
}

PublishOptions options_to_publish(const Words& words) {
  PublishOptions options;
  CLI::App command;
  command.add_option("PATH", options.paths);
  command.add_option("--name", options.label.name);
  command.add_option("--name-prefix", options.name_prefix);
  command.add_option("--folder", options.folder);
  command.add_option("--manifest", options.manifest);
  command.add_option("--encoding", options.manifest_encoding);
  for (const auto& [key, field] : kLabelTexts) {
    command.add_option_function<std::string>(
        fmt::format("--{}", key), [&options, field](const std::string& text) { options.label.*field = text; });
  }
  for (const auto& [name, ids] :
       {std::pair("--earlier-scan", &options.earlier_scans), {"--only-page", &options.only_pages}}) {
    command.add_option(name)->take_all()->each([ids](const std::string& one) { ids->insert(pages_in(one).at(0)); });
  }
  command.add_flag("--only-encoding", options.is_only_encoding);
  command.add_flag("--replace", options.replace);
  command.add_flag("--force", options.force);
  command.add_flag("--no-thumbnails", options.no_thumbnails);
  parse(command, words);
  return options;
}

RemoveOptions options_to_remove(const Words& words) {
  RemoveOptions options;
  CLI::App command;
  command.add_option("TARGET", options.targets);
  command.add_option("--name", options.names);
  command.add_option("--under", options.under);
  command.add_flag("--keep-out", options.keep_out);
  parse(command, words);
  return options;
}

}  // namespace

Words words_of(std::string_view line) {
  Words words;
  bool is_quoted = false;
  bool is_in_word = false;
  for (const char letter : line) {
    if (letter == ' ' && !is_quoted) {
      is_in_word = false;
      continue;
    }
    words.resize(words.size() + (std::exchange(is_in_word, true) ? 0 : 1));
    is_quoted ^= letter == '\'';
    words.back().append(letter == '\'' ? 0 : 1, letter);
  }
  return words;
}

Resemblance Desk::compare(ImageId page, ImageId other) { return {.is_alike = page.key == other.key}; }

Desk::Report Desk::run(const Words& command) {
  if (command.at(0) == "remove") {
    return remove(options_to_remove(command));
  }
  const PublishOptions options = options_to_publish(command);
  try {
    return publish(options);
  } catch (const std::runtime_error& error) {
    return {.is_refused = true, .messages = error.what()};
  }
}

void Desk::read_files(Selection& selection, const Holdings& holdings) {
  for (size_t position = 0; position < selection.files.size(); ++position) {
    File& file = selection.files[position];
    for (const ImageId page : pages_in(selection.inputs[position].path)) {
      file.pages.push_back({.id = page});
      file.bytes = hash64(bytes_of(page), file.bytes);
    }
    if (selection.is_one_file()) {
      selection.rejoin_folder([&](NameTag name) {
        std::vector<Entry> entries;
        std::ranges::transform(holdings.named(name), std::back_inserter(entries),
                               [](const Entry* one) { return *one; });
        return entries;
      });
    }
    for (const Entry* entry : holdings.named(tag_of(file.name))) {
      if (std::ranges::any_of(file.pages,
                              [&](const Page& page) { return compare(page.id, entry->key.image).is_alike; })) {
        file.unnoted_copies.insert(entry->key.image);
      }
    }
  }
  selection.note_unread_files();
}

Desk::Report Desk::publish(const PublishOptions& options) {
  Report report;
  Batch batch(kPeer, nullptr);
  Selection selection(options, batch);
  for (const Json& result : batch.results()) {
    note_file(result["status"] == "failed" ? "fails" : "skips", shown(result["file"]), result["message"], report);
  }
  Holdings holdings = network_;
  for (const auto& [key, entry] : network_.all()) {
    if (entry.note) {
      holdings.note(key, selection.with_own_hashes(*entry.note));
    }
  }
  read_files(selection, holdings);
  const Run run{.replace = options.replace,
                .force = options.force,
                .no_thumbnails = options.no_thumbnails,
                .is_alone = selection.is_one_file(),
                .earlier_scans = options.earlier_scans,
                .only_pages = options.only_pages,
                .number = ++runs_,
                .is_of_unread_file = [&](const Entry& entry) { return selection.may_be_of_unread_file(entry); }};
  const Plan plan = make_plan(selection.files, holdings, run, *this);
  for (const Stage& stage : plan.stages) {
    for (const Write& write : stage) {
      write.apply_to(network_);
      if (write.kind == Write::Kind::put) {
        network_.end({kEveryName, write.key.image}, Ending::none);
      }
    }
  }
  for (size_t position = 0; position < selection.files.size(); ++position) {
    const File& file = selection.files[position];
    const InputFile& input = selection.inputs[position];
    const auto is_listed = [&](const Page& page) { return network_.at({tag_of(file.name), page.id}).is_live(); };
    if (plan.doubts.contains(position)) {
      const Json explanation = explain(plan.doubts.at(position), selection, position, options, kPeer);
      note_file("fails", input.path, explanation["message"], report);
      for (const Json& offer : explanation["advice"]) {
        add_advice(offer["run"], report);
      }
    } else if (std::ranges::none_of(file.pages, is_listed) && !(file.pages.empty() && input.optional)) {
      note_file(file.pages.empty() ? "fails" : "skips", input.path, "", report);
    }
  }
  return report;
}

void Desk::end(const Entry& entry) {
  if (std::optional<Note> note = entry.note; note && is_withdrawn(entry)) {
    note->is_withdrawn = true;
    network_.note(entry.key, *note);
  }
  network_.end(entry.key, Ending::removed);
}

void Desk::remove_image(ImageId image, const std::optional<std::string>& under) {
  const Key key{under ? tag_of(*under) : kEveryName, image};
  for (const Entry* entry : network_.of(image)) {
    if (under ? entry->key == key : entry->ending != Ending::replaced) {
      end(*entry);
    }
  }
  network_.end(key, Ending::removed);
}

Desk::Report Desk::remove(const RemoveOptions& options) {
  Report report;
  for (const std::string& name : options.names) {
    for (const Entry* entry : those(network_.named(tag_of(name)), &Entry::is_live)) {
      end(*entry);
    }
  }
  const std::vector<InputFile> inputs = find_input_files(options.targets);
  std::vector<RemovedFile> files;
  const Holdings before = network_;
  for (const InputFile& input : inputs) {
    RemovedFile& file = files.emplace_back(RemovedFile{.name = input.name, .place = place_of(input.path)});
    for (const ImageId image : pages_in(input.path)) {
      for (const Entry* entry : those(before.of(image), &Entry::is_live)) {
        file.listed_as.insert(entry->live->name);
      }
      remove_image(image, options.under);
      // One file alone may only be a bad scan.
      if (std::ranges::count(options.targets, input.path) == 0) {
        file.images.insert(image);
      }
    }
  }
  const std::vector<Remains> remains = plan_removal(files, network_, *this);
  for (size_t position = 0; position < files.size(); ++position) {
    for (const Key scan : remains[position].earlier_scans) {
      end(network_.at(scan));
    }
    for (const Key key : remains[position].doubtful) {
      add_advice(command_to_remove(key.image, before.at(key).live.value().name, kPeer), report);
    }
    const bool has_removed = !files[position].listed_as.empty() || !remains[position].earlier_scans.empty();
    if (!remains[position].doubtful.empty() || !(has_removed || options.keep_out)) {
      note_file("fails", inputs[position].path, "", report);
    }
  }
  return report;
}

void Desk::put(Picture picture, const std::string& name, std::span<const std::string> changes) {
  const Key key{tag_of(name), picture.id()};
  Listing listing = network_.at(key).live.value_or(Listing{.name = name});
  for (const std::string& change : changes) {
    const std::string parameter = change.substr(0, change.find('='));
    const std::string value = change.substr(parameter.size() + 1);
    if (parameter == "thumbnail") {
      listing.is_withdrawn = value == "false";
    } else if (parameter == "replaces") {
      network_.end({key.name, pages_in(value).at(0)}, Ending::replaced);
    } else {
      listing.texts.at(std::ranges::find_if(kLabelTexts, [&](auto text) { return text.first == parameter; }) -
                       kLabelTexts.begin()) = value;
    }
  }
  network_.put(key, listing);
}

std::multiset<std::string> Desk::listed() const {
  std::multiset<std::string> lines;
  for (const auto& [key, entry] : network_.all()) {
    if (entry.live) {
      const bool is_hidden = all(those(network_.of(key.image), &Entry::is_live), is_withdrawn);
      const std::string line = fmt::format("{}|{}{}|{}", entry.live->name, Picture::of(key.image).text(),
                                           is_hidden ? "*" : "", fmt::join(entry.live->texts, "|"));
      lines.insert(line.substr(0, line.find_last_not_of('|') + 1));
    }
  }
  return lines;
}

}  // namespace mosaic::app::client::sync
