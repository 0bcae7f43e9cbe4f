#include "demo/portrait.h"

#include <cmath>

#include "demo/room.h"

namespace tidemesh::lab {
namespace {

constexpr Colour kInk{0x2a1e1c}, kWhite{0xfbf7f0}, kLips{0x7c2f31};

}  // namespace

Portrait::Portrait(Hair hair, uint64_t seed, int height_px)
    : room_(height_px), canvas_(height_px), hair_(hair) {
  Random random{seed};
  draw_room(room_, random);
  skin_ = one_of({0xf3cfb3, 0xe5b48f, 0xcf9769, 0xb57b52, 0x95603f, 0x7a4c33}, random);
  hair_colour_ = hair == Hair::scarf ? one_of({0x7b4a78, 0x2f7580, 0xb5563f, 0x3d5488}, random)
                                     : one_of({0x231b1a, 0x231b1a, 0x3e2a20, 0x5c3a24, 0x8f8c8a}, random);
  shirt_ = one_of({0x2f5d7c, 0x3c7a68, 0xa8483d, 0x3a4152, 0xe8e2d6, 0xcf9b3c, 0x66558c}, random);
  vest_ = random.below(4) == 0;
  glasses_ = random.below(3) == 0;
  phase_s_ = random.between(0, 100);
  nearness_ = random.between(1.05, 1.22);
}

const Canvas& Portrait::draw(Duration at, double loudness) {
  const double t = to_seconds(at) + phase_s_;
  const Point chin{320 + 16 * std::sin(t * 0.5) + 5 * std::sin(t * 1.3), 236 + 3 * std::sin(t * 1.7)};
  const double tilt = 0.06 * std::sin(t * 0.8) + 0.025 * std::sin(t * 2.1);
  const double glance = 6 * std::sin(t * 0.6);

  canvas_.copy(room_);
  canvas_.place(chin, tilt, nearness_);
  draw_hair_behind();
  canvas_.place(chin, tilt / 4, nearness_);
  draw_body();
  canvas_.place(chin, tilt, nearness_);
  draw_head();
  draw_hair_in_front();
  draw_eyes(glance, std::fmod(t, 3.7) < 0.13);
  draw_mouth(glance, loudness);
  return canvas_;
}

void Portrait::draw_body() {
  canvas_.blob(shirt_, {{-135, 220}, {-122, 42}, {-40, 22}, {40, 22}, {122, 42}, {135, 220}});
  for (const double side : {-1, 1}) {
    if (!vest_) break;
    canvas_.line(Colour{0xf08a34}, 44, {{side * 62, 52}, {side * 54, 170}});
    canvas_.line(Colour{0xe9edf0}, 9, {{side * 62, 40}, {side * 54, 170}});
  }
  canvas_.oval(mix(shirt_, kInk, 0.2), {0, 28}, {36, 26});
  canvas_.box(mix(skin_, kInk, 0.14), {-23, -20}, {46, 65}, 22);
}

void Portrait::draw_hair_behind() {
  if (hair_ == Hair::flowing)
    canvas_.blob(hair_colour_, {{-92, 60}, {-76, -60}, {-62, -152}, {62, -152}, {76, -60}, {92, 60}});
  if (hair_ == Hair::bun) canvas_.oval(hair_colour_, {0, -150}, {29, 25});
  if (hair_ != Hair::curly) return;
  for (double angle = -0.4; angle < 3.6; angle += 0.435) {
    canvas_.oval(hair_colour_, {55 * std::cos(angle), -76 - 58 * std::sin(angle)}, {25, 25});
  }
}

void Portrait::draw_head() {
  if (hair_ == Hair::scarf) {
    canvas_.blob(mix(hair_colour_, kInk, 0.15), {{-84, 44}, {-50, -20}, {50, -20}, {84, 44}, {0, 84}});
    canvas_.oval(hair_colour_, {0, -60}, {71, 88});
    return canvas_.oval(skin_, {0, -58}, {51, 62});
  }
  canvas_.oval(hair_colour_, {0, -88}, {60, 55});
  for (const double side : {-1, 1}) canvas_.oval(mix(skin_, kInk, 0.08), {side * 55, -58}, {10, 14});
  canvas_.oval(skin_, {0, -62}, {54, 68});
}

void Portrait::draw_hair_in_front() {
  if (hair_ == Hair::scarf) return;
  if (hair_ == Hair::flowing || hair_ == Hair::bun) {
    canvas_.blob(hair_colour_, {{-62, -50}, {-62, -126}, {0, -146}, {22, -122}, {-22, -98}});
    return canvas_.blob(hair_colour_, {{62, -54}, {60, -126}, {10, -144}, {4, -118}, {40, -100}});
  }
  canvas_.blob(
      hair_colour_,
      {{-58, -72}, {-60, -134}, {10, -152}, {62, -128}, {57, -72}, {42, -110}, {-10, -102}, {-44, -110}});
  if (hair_ != Hair::bearded) return;
  canvas_.blob(hair_colour_,
               {{-56, -66}, {-52, -6}, {0, 22}, {52, -6}, {56, -66}, {40, -30}, {0, -42}, {-40, -30}});
  canvas_.oval(skin_, {0, -21}, {21, 12});
}

void Portrait::draw_eyes(double glance, bool shut) {
  for (const double side : {-1, 1}) {
    const double x = glance + side * 21;
    canvas_.oval(kWhite, {x, -66}, {9, shut ? 0.5 : 6.5});
    canvas_.oval(kInk, {x + glance / 4, -66}, shut ? Point{9, 1.3} : Point{5, 5.6});
    canvas_.line(mix(hair_colour_, kInk, 0.7), 3.5, {{x - 10, -83}, {x, -88}, {x + 10, -83}});
    if (glasses_) canvas_.ring(kInk, 2.5, {x, -65}, 16);
  }
  if (glasses_) canvas_.line(kInk, 2.5, {{glance - 5, -68}, {glance + 5, -68}});
  canvas_.line(mix(skin_, kInk, 0.28), 3, {{glance - 7, -44}, {glance, -38}, {glance + 7, -44}});
}

void Portrait::draw_mouth(double glance, double loudness) {
  const double x = glance * 0.8;
  if (loudness < 0.08) return canvas_.line(kLips, 3.5, {{x - 15, -24}, {x, -14}, {x + 15, -24}});
  canvas_.oval(kLips, {x, -21 + 2 * loudness}, {14 - 2 * loudness, 4 + 7 * loudness});
  canvas_.box(kWhite, {x - 8, -24 - 4 * loudness}, {16, 4}, 2);
}

}  // namespace tidemesh::lab
