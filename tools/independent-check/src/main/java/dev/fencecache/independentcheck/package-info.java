/** The Java side of {@code scripts/check-independently}. */
@NullMarked
package dev.fencecache.independentcheck;

import org.jspecify.annotations.NullMarked;
