package comb

// point is one point of the curve in each lane, in extended coordinates. Between
// the two halves of a doubling or an addition it holds RFC 8032's E, H, F and G, carried.
type point struct{ x, y, z, t element }

var (
	identity = point{y: inEveryLane(number{1}), z: inEveryLane(number{1})}
	// twiceD is twice the curve's constant.
	twiceD = inEveryLane(number{0xebd69b9426b2f159, 0x00e0149a8283b156, 0x198e80f2eef3d130, 0x2406d9dc56dffce7})
)

// shift multiplies p by 2^n.
func (p *point) shift(n int) {
	for ; n > 0; n-- {
		beginDouble(p, lanes)
		finish(p, n == 1, lanes)
	}
}

func (p *point) negate() {
	subtract(&p.x, &element{}, &p.x)
	subtract(&p.t, &element{}, &p.t)
}

// add adds any point. Only the making of tables needs that.
func (p *point) add(q *point) {
	var a, b, c, d, other element
	subtract(&a, &p.y, &p.x)
	subtract(&other, &q.y, &q.x)
	multiply(&a, &a, &other)
	add(&b, &p.y, &p.x)
	add(&other, &q.y, &q.x)
	multiply(&b, &b, &other)
	multiply(&c, &p.t, &q.t)
	multiply(&c, &c, &twiceD)
	multiply(&d, &p.z, &q.z)
	add(&d, &d, &d)
	subtract(&p.x, &b, &a)
	add(&p.y, &b, &a)
	subtract(&p.z, &d, &c)
	add(&p.t, &d, &c)
	finish(p, true, lanes)
}

// makeAffine divides each x and y by its z, with one inversion for all, and reduces them. It spoils z and t.
// The formulas are complete, so no z of a point on the curve is zero.
func makeAffine(points []point) {
	product := identity.z
	for i := range points {
		p := &points[i]
		p.t = product // of the earlier points' z
		multiply(&product, &product, &p.z)
	}
	invert(&product)
	for i := len(points) - 1; i >= 0; i-- {
		p := &points[i]
		multiply(&p.t, &p.t, &product)
		multiply(&product, &product, &p.z)
		multiply(&p.x, &p.x, &p.t)
		multiply(&p.y, &p.y, &p.t)
		reduce(&p.x)
		reduce(&p.y)
	}
}

// onCurve reports which lanes of an affine point have y² - x² = 1 + dx²y². All do, unless a table was damaged: an
// entry of zeros, for one, makes any sum (0, 0), whose encoding anyone could give as R.
func (p *point) onCurve() (on [lanes]bool) {
	var xx, yy, right, gap element
	square(&xx, &p.x)
	square(&yy, &p.y)
	multiply(&right, &xx, &yy)
	multiply(&right, &right, &twiceD)
	subtract(&gap, &yy, &xx)
	subtract(&gap, &gap, &identity.z)
	add(&gap, &gap, &gap)
	subtract(&gap, &gap, &right)
	reduce(&gap)
	for lane := range on {
		on[lane] = gap.get(lane) == number{}
	}
	return on
}

// encoding returns a lane of an affine point as a signature or a key spells it.
func (p *point) encoding(lane int) number {
	n := p.y.get(lane)
	n[3] |= p.x[0][lane] << 63
	return n
}
