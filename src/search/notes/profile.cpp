#include "search/notes/profile.h"

#include <fmt/format.h>

#include "search/notes/profile.pb.h"

namespace mosaic::search {

namespace {

constexpr const char* kKind = "profile";

bool fits_limits(const Profile& profile) {
  return profile.name.size() <= Profile::kMaxNameBytes && profile.url.size() <= kMaxUrlBytes &&
         profile.contact.size() <= Profile::kMaxContactBytes;
}

}  // namespace

Task<std::optional<Failure>> save_profile(Notes* notes, Profile profile, WriteLimit limit) {
  if (!fits_limits(profile)) {
    co_return Failure{Failure::Kind::too_large,
                      fmt::format("a profile has at most {} bytes of name, {} of url and {} of contact",
                                  Profile::kMaxNameBytes, kMaxUrlBytes, Profile::kMaxContactBytes)};
  }
  wire::Profile encoded;
  encoded.set_name(profile.name);
  encoded.set_url(profile.url);
  encoded.set_contact(profile.contact);
  std::vector<Note> one{{.kind = kKind, .value = encoded.SerializeAsString()}};
  co_return co_await notes->put(std::move(one), std::move(limit), Readers::all);
}

Task<Outcome<Profile>> read_profile(Notes* notes, PublisherId publisher, Time deadline) {
  const Outcome<NotePage> page = co_await notes->find(NoteSealer::for_reading(publisher), kKind, "", deadline);
  if (!page) {
    co_return Failure{Failure::Kind::busy, "no holder of the profile answered; try again"};
  }
  wire::Profile encoded;
  if (page->notes.empty() || !encoded.ParseFromString(page->notes.front().value)) {
    co_return Profile();
  }
  // Holders check only the limits of a note.
  const Profile profile{encoded.name(), encoded.url(), encoded.contact()};
  co_return fits_limits(profile) ? profile : Profile();
}

}  // namespace mosaic::search
