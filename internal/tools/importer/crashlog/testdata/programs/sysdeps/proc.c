int read_maps(char *p) { return p[9]; }
