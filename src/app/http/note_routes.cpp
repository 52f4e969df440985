#include "app/base64.h"
#include "app/http/json.h"
#include "app/http/routes.h"
#include "app/parse_json.h"
#include "dht/directory/directory.h"
#include "search/hex.h"

namespace mosaic::app {

namespace {

std::optional<search::Note> parse_note(const Json& object) {
  const auto has_text = [&](const char* field) { return object.contains(field) && object[field].is_string(); };
  const bool has_condition = has_text("was");
  if (object.size() != (has_condition ? 4 : 3) || !has_text("kind") || !has_text("key") || !has_text("value")) {
    return std::nullopt;
  }
  std::optional<std::string> value = from_base64(object["value"].get_ref<const std::string&>());
  std::optional<std::string> was =
      has_condition ? from_base64(object["was"].get_ref<const std::string&>()) : std::nullopt;
  if (!value || (has_condition && !was)) {
    return std::nullopt;
  }
  return search::Note{object["kind"], object["key"], std::move(*value), std::move(was)};
}

std::optional<std::vector<search::Note>> parse_notes(const std::string& body) {
  const Json request = parse_json_or_null(body);
  if (!request.contains("notes") || request.size() != 1 || !request["notes"].is_array()) {
    return std::nullopt;
  }
  std::vector<search::Note> notes;
  for (const Json& object : request["notes"]) {
    std::optional<search::Note> note = parse_note(object);
    if (!note) {
      return std::nullopt;
    }
    notes.push_back(std::move(*note));
  }
  return notes;
}

}  // namespace

Reply get_notes(Call call) {
  const std::optional<std::string> kind = call.parameters.text("kind");
  const std::optional<std::string> key = call.parameters.text("key");
  std::optional<search::NoteHash> after;
  if (!call.parameters.text("after").value_or("").empty()) {
    after = call.parameters.parsed("after", "the `next` of an earlier page", search::from_hex<search::NoteHash>);
  }
  if (call.parameters.failure()) {
    co_return *call.parameters.failure();
  }
  if (!kind || (key && after)) {
    co_return bad_request("give the notes' `kind`, and at most one of `key` and `after`");
  }
  search::Notes& notes = call.site.node.notes();
  Task<Outcome<search::NotePage>> reading =
      key ? notes.find(*kind, *key, call.deadline())
          : notes.list(*kind, after.value_or(search::NoteHash{}), call.deadline());
  const Outcome<search::NotePage> page = co_await reading;
  if (!page) {
    co_return page.failure();
  }
  Json found = Json::array();
  for (const search::Note& note : page->notes) {
    found.push_back({{"key", note.key}, {"value", to_base64(note.value)}});
  }
  Json answer = {{"notes", std::move(found)}, {"next", page->next ? search::to_hex(bytes_of(*page->next)) : ""}};
  if (const dht::Era era = call.site.node.dht().directory().routes().highest_era(); era > 0) {
    answer["era"] = era;
  }
  co_return json_response(answer);
}

Reply put_notes(Call call) {
  std::optional<std::vector<search::Note>> notes = parse_notes(call.body);
  if (!notes) {
    co_return bad_request(R"(the body must be {"notes": [{"kind": TEXT, "key": TEXT, "value": BASE64}, ...]}, )"
                          R"(and a note may also have "was": BASE64)");
  }
  if (const std::optional<Failure> failure =
          co_await call.site.node.notes().put(std::move(*notes), call.write_limit())) {
    co_return *failure;
  }
  co_return saved_response();
}

}  // namespace mosaic::app
