#pragma once

#include "overview/picture.h"

// Whether the nodes that are there can carry the call that is expected, and what to do if not.
namespace tidemesh::overview {

struct Expected {
  static constexpr size_t kMostPeople = 20'000;
  static constexpr size_t kMostCameras = 256;

  size_t people = 0;
  size_t guests = 0;  // of those
  size_t cameras = 0;
  size_t large = 2;  // tiles on each page; the rest show thumbnails
};

// The advice counts in relays with an open port and this upload.
inline constexpr Rate kRelayUpload = Rate::from_kbps(100'000);

struct Forecast {
  enum class Verdict : uint8_t { yes, tight, no };
  struct Balance {
    size_t has = 0;
    size_t needs = 0;
  };
  struct Relays {
    std::string place;  // these two are as in Picture::Area
    std::string member;
    size_t count = 0;
  };

  Verdict verdict = Verdict::yes;
  Balance upload_kbps{};
  Balance open_nodes{};
  Balance guest_places{};
  std::vector<Relays> relays{};           // that would make it a yes
  std::optional<size_t> fewer_cameras{};  // or else the most cameras that would
};
inline constexpr std::array kVerdictNames{"yes", "tight", "no"};

// Those who have yet to come are taken to be where the others are. docs/overview.md gives the arithmetic.
Forecast forecast(const std::vector<Picture::Area>& areas, const Expected& expected);

}  // namespace tidemesh::overview
