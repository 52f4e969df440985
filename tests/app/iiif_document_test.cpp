#include "app/client/remote/iiif_document.h"

#include <gtest/gtest.h>

#include "app/client/output.h"
#include "search/records/record.h"

namespace mosaic::app::client {
namespace {

// Of the first of so many canvases.
LabelChange label_in(Json manifest, const Json& canvas_label = nullptr, size_t canvases = 1) {
  Json canvas = Json::parse(R"({"items": [{"items": [{"body": {"id": "http://a/1.jpg", "type": "Image"}}]}]})");
  canvas["label"] = canvas_label;
  manifest.update({{"type", "Manifest"}, {"items", Json(canvases, canvas)}});
  return IiifDocument::of(manifest, "http://a/book").rows.at(0).label;
}

std::string repeated(std::string_view piece, size_t times) {
  std::string text;
  while (times-- > 0) {
    text += piece;
  }
  return text;
}

TEST(IiifDocument, TakesAllValuesOfTheFirstLanguageThatHasAny) {
  for (const auto& [label, title] : {
           std::pair(R"({"en": ["Box 4", "Harbour"], "nl": ["Haven"]})", "Box 4; Harbour"),
           {R"({"en": [""], "nl": ["Haven"]})", "Haven"},
           {R"({"en": [], "nl": "Haven"})", "Haven"},
           {R"({"none": [1914]})", "1914"},
           {"1914", "1914"},
           {R"(["Box 4", "Harbour"])", "Box 4; Harbour"},
           {R"([{"@value": "", "@language": "en"}, {"@value": "Haven", "@language": "nl"}])", "Haven"},
           {R"([{"@value": "A", "@language": "en"}, {"@value": "B", "@language": "nl"},
                {"@value": "C", "@language": "en"}])",
            "A; C"},
       }) {
    EXPECT_EQ(label_in({{"label", Json::parse(label)}}).title, title) << label;
  }
}

TEST(IiifDocument, ShortensALongTitleAtACharacterAndKeepsTheCanvasLabel) {
  for (const char* letter : {"a", "\u0436", "\u6ce2", "\U0001f30a"}) {
    for (const std::string& part : {std::string("p. 1"), std::string("p. 12"), repeated(letter, 3000)}) {
      const std::string title = label_in({{"label", repeated(letter, 3000)}}, part, 2).title.value_or("");
      EXPECT_LE(title.size(), search::kMaxTitleBytes);
      EXPECT_GT(title.size(), search::kMaxTitleBytes - 8);
      EXPECT_EQ(as_utf8(title), title);
      EXPECT_NE(title.find("\u2026, " + part.substr(0, 12)), std::string::npos);
    }
  }
  const std::string longest(search::kMaxTitleBytes, 'a');
  EXPECT_EQ(label_in({{"label", longest}}).title, longest);
}

TEST(IiifDocument, NoOtherLongTextKeepsAPictureOut) {
  const LabelChange label =
      label_in({{"homepage", "http://a/" + repeated("a", 3000)}, {"rights", repeated("r", 3000)}});
  EXPECT_EQ(label.url, std::nullopt);
  EXPECT_EQ(label.rights, repeated("r", search::kMaxRightsBytes - 3) + "\u2026");
}

}  // namespace
}  // namespace mosaic::app::client
