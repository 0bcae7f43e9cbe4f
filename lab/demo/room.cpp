#include "demo/room.h"

#include <array>

namespace tidemesh::lab {
namespace {

constexpr Colour kWood{0x8a6548}, kPaper{0xf4efe4}, kLeaf{0x4c8a5f}, kWater{0x6fb1d1};

// Each furnishing fills about 150 units to the right of the origin.

void draw_window(Canvas& canvas, Random& random) {
  const Colour sky = one_of({0xa9d8f0, 0xc5e3ee, 0xf6d3a8}, random);
  canvas.box(kPaper, {0, 36}, {150, 184}, 5);
  canvas.box(sky, {8, 44}, {134, 168});
  canvas.oval(mix(sky, kPaper, 0.8), {random.between(40, 110), 80}, {26, 9});
  canvas.blob(mix(kLeaf, sky, 0.45),
              {{8, 212}, {8, 212}, {8, 170}, {60, 130}, {142, 185}, {142, 212}, {142, 212}});
  canvas.box(kPaper, {72, 40}, {6, 176});
  canvas.box(kPaper, {-8, 212}, {166, 10}, 3);
}

void draw_shelves(Canvas& canvas, Random& random) {
  for (const double shelf : {104, 190}) {
    for (double x = 8; x < 125;) {
      const Point book{random.between(10, 19), random.between(38, 58)};
      const Colour cover = one_of({0xc2604d, 0x3f6f8f, 0xe0b253, 0x5d8a72, 0xece4d4, 0x4a4f68}, random);
      canvas.box(cover, {x, shelf - book.y}, book, 2);
      x += book.x + 2;
    }
    canvas.box(kWood, {0, shelf}, {150, 8}, 2);
  }
}

void draw_map(Canvas& canvas, Random& random) {
  canvas.box(kPaper, {0, 54}, {150, 124}, 3);
  canvas.box(Colour{0xcfdcb4}, {7, 61}, {136, 110});
  canvas.line(kWater, 7,
              {{12, 76}, {60, random.between(70, 140)}, {90, random.between(90, 160)}, {138, 158}});
  for (int pin = 0; pin < 4; ++pin) {
    canvas.oval(Colour{0xd2503f}, {26.0 + 32 * pin, random.between(75, 160)}, {4.5, 4.5});
  }
}

void draw_plant(Canvas& canvas, Random& random) {
  for (double lean = -60; lean <= 60; lean += 20) {
    const Point tip{70 + lean, random.between(100, 140) + lean * lean / 70};
    const Colour green = mix(kLeaf, Colour{0x24523a}, random.between(0, 0.8));
    canvas.blob(green, {{70, 275}, {tip.x - 24, tip.y + 50}, tip, tip, {tip.x + 24, tip.y + 50}});
  }
  canvas.box(one_of({0xc9795a, 0xece4d4}, random), {42, 236}, {56, 58}, 9);
  canvas.box(kWood, {0, 290}, {140, 80}, 4);
}

}  // namespace

void draw_room(Canvas& canvas, Random& random) {
  const Colour wall =
      one_of({0xdcc9ae, 0xa9c2c9, 0xb7c7a9, 0xd9b3a1, 0x8da3bd, 0xcfc6d6, 0xe2d5a6, 0x7fa39c}, random);
  canvas.wash(wall, mix(wall, Colour{0x20262e}, 0.3));
  constexpr std::array kFurnishings{draw_window, draw_shelves, draw_map, draw_plant};
  size_t choice = random.below(kFurnishings.size());
  for (const double x : {30, 460}) {
    canvas.place({x, 0});
    kFurnishings[choice % kFurnishings.size()](canvas, random);
    choice += 1 + random.below(kFurnishings.size() - 1);
  }
}

}  // namespace tidemesh::lab
