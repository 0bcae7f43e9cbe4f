#include "demo/canvas.h"

#include <cmath>
#include <numbers>

namespace tidemesh::lab {
namespace {

using std::numbers::pi;

struct Rgb {
  explicit Rgb(uint32_t packed) : r(packed >> 16 & 255), g(packed >> 8 & 255), b(packed & 255) {}
  explicit Rgb(Colour colour) : Rgb(static_cast<uint32_t>(colour)) {}
  int r, g, b;
};

Point between(Point a, Point b, double share = 0.5) {
  return {std::lerp(a.x, b.x, share), std::lerp(a.y, b.y, share)};
}

}  // namespace

Colour mix(Colour from, Colour to, double amount) {
  const auto part = [&](int a, int b) { return static_cast<uint32_t>(a + (b - a) * amount); };
  const Rgb a{from}, b{to};
  return Colour{part(a.r, b.r) << 16 | part(a.g, b.g) << 8 | part(a.b, b.b)};
}

Canvas::Canvas(int height_px)
    : surface_(cairo_image_surface_create(CAIRO_FORMAT_RGB24, height_px * 16 / 9, height_px),
               cairo_surface_destroy),
      pen_(cairo_create(surface_.get()), cairo_destroy) {
  cairo_set_line_cap(pen_.get(), CAIRO_LINE_CAP_ROUND);
  place({});
}

void Canvas::place(Point origin, double radians, double scale) {
  cairo_identity_matrix(pen_.get());
  cairo_scale(pen_.get(), width_px() / kWidth, height_px() / kHeight);
  cairo_translate(pen_.get(), origin.x, origin.y);
  cairo_rotate(pen_.get(), radians);
  cairo_scale(pen_.get(), scale, scale);
}

void Canvas::copy(const Canvas& other) {
  cairo_identity_matrix(pen_.get());
  const double scale = static_cast<double>(height_px()) / other.height_px();
  cairo_scale(pen_.get(), scale, scale);
  cairo_set_source_surface(pen_.get(), other.surface_.get(), 0, 0);
  cairo_pattern_set_filter(cairo_get_source(pen_.get()), CAIRO_FILTER_BILINEAR);
  cairo_paint(pen_.get());
  place({});
}

void Canvas::wash(Colour top, Colour bottom) {
  for (double y = 0; y < kHeight; y += 2) box(mix(top, bottom, y / kHeight), {0, y}, {kWidth, 4});
}

void Canvas::box(Colour colour, Point corner, Point size, double rounding) {
  const double left = corner.x + rounding, right = corner.x + size.x - rounding;
  const double top = corner.y + rounding, bottom = corner.y + size.y - rounding;
  double angle = 0;
  for (const Point centre : {Point{right, bottom}, {left, bottom}, {left, top}, {right, top}}) {
    cairo_arc(pen_.get(), centre.x, centre.y, rounding, angle, angle + pi / 2);
    angle += pi / 2;
  }
  use(colour);
  cairo_fill(pen_.get());
}

void Canvas::oval(Colour colour, Point centre, Point radii) {
  cairo_save(pen_.get());
  cairo_translate(pen_.get(), centre.x, centre.y);
  cairo_scale(pen_.get(), radii.x, radii.y);
  cairo_arc(pen_.get(), 0, 0, 1, 0, 2 * pi);
  cairo_restore(pen_.get());
  use(colour);
  cairo_fill(pen_.get());
}

void Canvas::blob(Colour colour, std::initializer_list<Point> points) {
  const Point* at = points.begin();
  const Point start = between(at[points.size() - 1], at[0]);
  cairo_move_to(pen_.get(), start.x, start.y);
  for (size_t i = 0; i < points.size(); ++i) bend(at[i], between(at[i], at[(i + 1) % points.size()]));
  use(colour);
  cairo_fill(pen_.get());
}

void Canvas::line(Colour colour, double width, std::initializer_list<Point> points) {
  const Point* at = points.begin();
  const size_t last = points.size() - 1;
  cairo_move_to(pen_.get(), at[0].x, at[0].y);
  for (size_t i = 1; i < last; ++i) bend(at[i], i + 1 == last ? at[last] : between(at[i], at[i + 1]));
  cairo_line_to(pen_.get(), at[last].x, at[last].y);
  cairo_set_line_width(pen_.get(), width);
  use(colour);
  cairo_stroke(pen_.get());
}

void Canvas::ring(Colour colour, double width, Point centre, double radius) {
  cairo_arc(pen_.get(), centre.x, centre.y, radius, 0, 2 * pi);
  cairo_set_line_width(pen_.get(), width);
  use(colour);
  cairo_stroke(pen_.get());
}

void Canvas::to_i420(Bytes& out) const {
  cairo_surface_flush(surface_.get());
  const size_t width = width_px(), area = width * height_px();
  const auto* pixels = reinterpret_cast<const uint32_t*>(cairo_image_surface_get_data(surface_.get()));
  out.resize(area * 3 / 2);
  uint8_t* const y = out.data();
  for (size_t i = 0; i < area; ++i) {
    const Rgb p{pixels[i]};
    y[i] = static_cast<uint8_t>(16 + ((66 * p.r + 129 * p.g + 25 * p.b) >> 8));
  }
  uint8_t* u = y + area;
  for (size_t row = 0; row < area; row += 2 * width) {
    for (size_t i = row; i < row + width; i += 2, ++u) {
      const Rgb p{pixels[i]};
      u[0] = static_cast<uint8_t>(128 + ((112 * p.b - 38 * p.r - 74 * p.g) >> 8));
      u[area / 4] = static_cast<uint8_t>(128 + ((112 * p.r - 94 * p.g - 18 * p.b) >> 8));
    }
  }
}

void Canvas::use(Colour colour) {
  const Rgb rgb{colour};
  cairo_set_source_rgb(pen_.get(), rgb.r / 255.0, rgb.g / 255.0, rgb.b / 255.0);
}

void Canvas::bend(Point towards, Point to) {
  Point from;
  cairo_get_current_point(pen_.get(), &from.x, &from.y);
  const Point first = between(from, towards, 2.0 / 3), second = between(to, towards, 2.0 / 3);
  cairo_curve_to(pen_.get(), first.x, first.y, second.x, second.y, to.x, to.y);
}

}  // namespace tidemesh::lab
