// Plays each story of stories/*.txt at a Desk. A story begins with "== " and its name, and has one step in a line:
//
//   save FILE PICTURE...         one for each page. "A" is a work, and "A+" its rescan
//   write FILE TEXT              a manifest, or a file that cannot be read
//   move FROM TO, delete FILE
//   put PICTURE NAME CHANGE...   a publish or an edit over HTTP, or by a version that kept no notes
//   publish ..., remove ...      a command. It must succeed and skip nothing, unless " => " and its outcome follow
//   paste mosaic ...             the same, and an earlier command must have advised it
//   says TEXT                    the last command's messages have this
//   listed LISTING...            all that is listed, as in Desk::listed
//
// A word may have "\n", and "\xNN" for any byte.
#include <gtest/gtest.h>

#include <fstream>

#include "tests/app/sync/desk.h"

namespace mosaic::app::client::sync {
namespace {

namespace fs = std::filesystem;

struct Story {
  std::string name;
  std::string file;
  // By their numbers.
  std::map<int, std::string> lines;
};

void PrintTo(const Story& story, std::ostream* out) { *out << story.file; }

std::vector<Story> read_stories() {
  std::vector<Story> stories;
  const fs::directory_iterator folder(MOSAIC_STORIES);
  for (const fs::path& file : std::set<fs::path>(begin(folder), end(folder))) {
    std::ifstream input(file);
    int number = 1;
    for (std::string line; std::getline(input, line); ++number) {
      if (line.starts_with("== ")) {
        stories.push_back({.file = file});
        std::ranges::replace_copy_if(
            line.substr(3), std::back_inserter(stories.back().name),
            [](unsigned char letter) { return std::isalnum(letter) == 0; }, '_');
      } else if (!line.empty() && !line.starts_with('#')) {
        stories.at(stories.size() - 1).lines[number] = line;
      }
    }
  }
  return stories;
}

Words unescaped_words_of(std::string_view line) {
  Words words = words_of(line);
  for (std::string& word : words) {
    for (size_t at = 0; (at = word.find('\\', at)) != std::string::npos; ++at) {
      const bool is_line_break = word.at(at + 1) == 'n';
      const int byte = is_line_break ? '\n' : std::stoi(word.substr(at + 2, 2), nullptr, 16);
      word.replace(at, is_line_break ? 2 : 4, 1, static_cast<char>(byte));
    }
  }
  return words;
}

fs::path with_its_folder(const fs::path& file) {
  fs::create_directories(fs::absolute(file).parent_path());
  return file;
}

class SyncStory : public testing::TestWithParam<Story> {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(folder_.data()), nullptr);
    fs::current_path(folder_);
  }

  void TearDown() override {
    fs::current_path(former_folder_);
    fs::remove_all(folder_);
  }

  void take(const Words& step) {
    const std::string& verb = step.at(0);
    if (verb == "save" || verb == "write") {
      std::ofstream file(with_its_folder(step.at(1)));
      std::for_each(step.begin() + 2, step.end(),
                    [&](const auto& word) { file << word << (verb == "save" ? " " : ""); });
    } else if (verb == "move") {
      fs::rename(step.at(1), with_its_folder(step.at(2)));
    } else if (verb == "delete") {
      ASSERT_TRUE(fs::remove(step.at(1)));
    } else if (verb == "put") {
      desk_.put(Picture::parse(step.at(1)).value(), step.at(2), std::span(step).subspan(3));
    } else if (verb == "publish" || verb == "remove") {
      run(step);
    } else if (verb == "paste") {
      paste(Words(step.begin() + 1, step.end()));
    } else if (verb == "says") {
      ASSERT_NE(messages_.find(step.at(1)), std::string::npos) << messages_;
    } else {
      ASSERT_EQ(verb, "listed");
      ASSERT_EQ(desk_.listed(), std::multiset(step.begin() + 1, step.end()));
    }
  }

 private:
  void run(const Words& step) {
    const auto arrow = std::ranges::find(step, "=>");
    Desk::Report report = desk_.run(Words(step.begin(), arrow));
    advice_.merge(report.advice);
    messages_ = report.messages;
    Words outcome(report.is_refused ? 1 : 0, "refused");
    for (const auto& [verb, file] : report.outcome) {
      outcome.insert(outcome.end(), {verb, file});
    }
    ASSERT_EQ(outcome, Words(arrow == step.end() ? arrow : arrow + 1, step.end())) << messages_;
  }

  void paste(const Words& commands) {
    ASSERT_TRUE(advice_.contains(commands)) << testing::PrintToString(advice_);
    const auto second = std::ranges::find(commands, "&&");
    run(Words(commands.begin() + 1, second));
    if (second != commands.end()) {
      run(Words(second + 2, commands.end()));
    }
  }

  const fs::path former_folder_ = fs::current_path();
  std::string folder_ = fs::temp_directory_path() / "mosaic-story-XXXXXX";
  Desk desk_;
  std::set<Words> advice_;
  std::string messages_;
};

TEST_P(SyncStory, EndsAsTold) {
  for (const auto& [number, line] : GetParam().lines) {
    const testing::ScopedTrace trace(GetParam().file.c_str(), number, line);
    ASSERT_NO_FATAL_FAILURE(take(unescaped_words_of(line)));
  }
}

INSTANTIATE_TEST_SUITE_P(, SyncStory, testing::ValuesIn(read_stories()),
                         [](const auto& one) { return one.param.name; });

}  // namespace
}  // namespace mosaic::app::client::sync
