UPDATE fencecache.installation SET format_version = 5;
