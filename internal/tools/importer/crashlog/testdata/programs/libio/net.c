int parse_route(char *p) { return p[9]; }
